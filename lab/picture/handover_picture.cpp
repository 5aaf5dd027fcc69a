#include "picture/handover_picture.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "picture/font.h"

namespace twinrender {
namespace {

constexpr int cell_width_min = 256;
constexpr int margin = 10;
constexpr int label_width = 96;
constexpr int line_height = 20;
constexpr int header_height = 84;
constexpr int score_line_count = 4;
constexpr int border_width = 3;
constexpr RgbColor background_color{24, 27, 33};
constexpr RgbColor empty_cell_color{40, 44, 53};
constexpr RgbColor text_color{232, 234, 238};
constexpr RgbColor secondary_color{160, 167, 180};
constexpr RgbColor highlight_color{96, 214, 130};

/// Selects the start, the twin's first frame, the last pair, the switch and the end of the blend.
std::set<const HandoverPictureRow*> select_rows(std::span<const HandoverPictureRow> rows) {
  const auto first_twin = std::ranges::find_if(rows, [](const auto& row) { return !row.twin.empty(); });
  const auto first_switched = std::ranges::find_if(rows, &HandoverPictureRow::has_switched);
  std::set<const HandoverPictureRow*> selected{&rows.front(), &rows.back()};
  if (first_twin != rows.end()) {
    selected.insert(&*first_twin);
  }
  if (first_switched != rows.end()) {
    selected.insert(&*first_switched);
    selected.insert(&*(first_switched == rows.begin() ? first_switched : first_switched - 1));
  }
  return selected;
}

std::string describe_phase(const HandoverPictureRow& row) {
  if (row.has_switched) {
    return "switched to the twin";
  }
  return row.twin.empty() ? "twin warms up" : fmt::format("consecutive matches: {}", row.matched_frame_count);
}

class ContactSheet {
 public:
  ContactSheet(const FrameFormat& format, int column_count)
      : format_(format),
        scale_((cell_width_min + format.width - 1) / format.width),
        cell_width_(format.width * scale_),
        cell_height_(format.height * scale_),
        image_(get_cell_left(column_count), get_cell_top(3) + score_line_count * line_height + margin,
               background_color) {}

  void draw_labels(std::string_view caption) {
    Font(18).draw_text(image_, margin, 26, caption, text_color);
    int stream_index = 0;
    for (const char* label : {"Source", "Twin", "Displayed"}) {
      font_.draw_text(image_, margin, get_cell_top(stream_index++) + cell_height_ / 2 + 5, label, text_color);
    }
    font_.draw_text(image_, margin, get_cell_top(3) + line_height - 6, "Scores", text_color);
  }

  void draw_column(int column, const HandoverPictureRow& row, Tick first_tick) {
    const int left = get_cell_left(column);
    font_.draw_text(image_, left, header_height - margin - line_height,
                    fmt::format("tick {} (+{} ms)", row.tick, (row.tick - first_tick) * 1000 / ticks_per_second),
                    text_color);
    font_.draw_text(image_, left, header_height - margin, describe_phase(row), secondary_color);
    image_.fill_rectangle(left - border_width, get_cell_top(row.has_switched ? 1 : 0) - border_width,
                          cell_width_ + 2 * border_width, cell_height_ + 2 * border_width, highlight_color);
    draw_cell(left, get_cell_top(0), row.source, "released");
    draw_cell(left, get_cell_top(1), row.twin, "no frame yet");
    draw_cell(left, get_cell_top(2), row.displayed, "");
    if (row.scores) {
      draw_scores(left, *row.scores);
    }
  }

  [[nodiscard]] RgbImage take_image() { return std::move(image_); }

 private:
  [[nodiscard]] int get_cell_left(int column) const { return label_width + column * (cell_width_ + margin); }
  [[nodiscard]] int get_cell_top(int stream_index) const {
    return header_height + stream_index * (cell_height_ + margin);
  }

  void draw_cell(int left, int top, ByteView frame, std::string_view absence_reason) {
    image_.fill_rectangle(left, top, cell_width_, cell_height_, empty_cell_color);
    if (frame.empty()) {
      font_.draw_text(image_, left + margin, top + cell_height_ / 2 + 5, absence_reason, secondary_color);
    } else {
      image_.draw_frame(left, top, format_, frame, scale_);
    }
  }

  void draw_scores(int left, const SimilarityScores& scores) {
    const std::array<std::string, score_line_count> lines{
        fmt::format("mean luma difference {:.2f}", scores.mean_luma_difference),
        fmt::format("worst block, luma {:.2f}", scores.block_luma_difference_max),
        fmt::format("worst block, chroma {:.2f}", scores.block_chroma_difference_max),
        scores.detail_ratio_max ? fmt::format("worst detail ratio {:.3f}", *scores.detail_ratio_max)
                                : fmt::format("worst window SSIM {:.3f}", scores.window_ssim_min)};
    int baseline = get_cell_top(3) - 6;
    for (const std::string& line : lines) {
      font_.draw_text(image_, left, baseline += line_height, line, secondary_color);
    }
  }

  FrameFormat format_;
  int scale_;
  int cell_width_;
  int cell_height_;
  RgbImage image_;
  Font font_{15};
};

}  // namespace

RgbImage render_handover_picture(const FrameFormat& format, std::span<const HandoverPictureRow> rows,
                                 std::string_view caption) {
  if (rows.empty()) {
    throw std::runtime_error("a handover picture needs at least one row");
  }
  const std::set<const HandoverPictureRow*> selected = select_rows(rows);
  ContactSheet sheet(format, selected.size());
  sheet.draw_labels(caption);
  int column = 0;
  for (const HandoverPictureRow* row : selected) {
    sheet.draw_column(column++, *row, rows.front().tick);
  }
  return sheet.take_image();
}

void write_handover_picture(const std::filesystem::path& path, const FrameFormat& format,
                            std::span<const HandoverPictureRow> rows, std::string_view caption) {
  render_handover_picture(format, rows, caption).write_png(path);
}

}  // namespace twinrender
