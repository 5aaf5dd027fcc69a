// Prints what losses cost a chain of references, for journal/reference-chains.md. It does not depend on hardware.
#include <fmt/format.h>

#include "video/lossy_playout.h"

namespace twinrender {
namespace {

/// Losses are this far apart. It is prime, so that they fall on every phase of the long-term references.
constexpr Tick loss_interval_tick_count = 37;
constexpr Tick loss_count = 16;

struct Variant {
  const char* codec_name;
  std::uint32_t unacknowledged_tick_count_max;
};
constexpr std::array<Variant, 5> variants{{{"tile", 0}, {"inter", 6}, {"inter", 2}, {"inter", 0}, {"h264", 6}}};

void print_row(const VideoClip& clip, Tick loss_tick_count, PlayoutSettings settings) {
  settings.tick_count = (loss_count + 1) * loss_interval_tick_count - 1;
  settings.is_lost = [=](Tick tick) {
    return tick >= loss_interval_tick_count && tick % loss_interval_tick_count < loss_tick_count;
  };
  fmt::print("| {} | {} | {} | {} |", loss_tick_count, settings.round_trip_tick_count, settings.slack_tick_count,
             settings.should_resend ? "yes" : "no");
  for (const Variant& variant : variants) {
    settings.control = {300, variant.unacknowledged_tick_count_max};
    const PlayoutResult result = play_clip(variant.codec_name, clip, settings);
    fmt::print(" {:.1f} ({}) |", static_cast<double>(result.missed_refresh_count) / loss_count,
               result.byte_count / settings.tick_count);
  }
  fmt::print("\n");
}

void print_table() {
  const VideoClip clip = render_clip(1, crowd, 300);
  fmt::print("Missed refreshes per loss (mean bytes per frame)\n\n| Lost ticks | Round trip | Slack | Resend |");
  for (const Variant& variant : variants) {
    fmt::print(" {}, limit {} |", variant.codec_name, variant.unacknowledged_tick_count_max);
  }
  fmt::print("\n");
  for (const Tick loss_tick_count : {0, 1, 3, 12}) {
    for (const Tick round_trip : {1, 2}) {
      print_row(clip, loss_tick_count, {.round_trip_tick_count = round_trip});
      for (Tick slack = 1; slack <= 5 && loss_tick_count > 0; ++slack) {
        print_row(clip, loss_tick_count,
                  {.round_trip_tick_count = round_trip, .slack_tick_count = slack, .should_resend = true});
      }
    }
  }
}

}  // namespace
}  // namespace twinrender

int main() {  // NOLINT(bugprone-exception-escape): an exception terminates the experiment with its message.
  twinrender::print_table();
}
