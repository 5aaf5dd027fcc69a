#include "video/h264/slice_header.h"

#include <algorithm>
#include <stdexcept>

namespace twinrender {
namespace {

constexpr unsigned slice_type = 1;
constexpr unsigned idr_slice_type = 5;
constexpr unsigned sequence_parameters_type = 7;
constexpr unsigned frame_number_bit_count_max = 16;

/// Skips emulation prevention bytes.
class BitReader {
 public:
  explicit BitReader(ByteView bytes) : bytes_(bytes) {}

  std::uint32_t read_bits(unsigned count) {
    std::uint32_t value = 0;
    for (; count > 0; --count, ++position_) {
      if (const std::size_t index = position_ / 8;
          index >= 2 && get_byte(index) == 3 && get_byte(index - 1) == 0 && get_byte(index - 2) == 0) {
        position_ += 8;
      }
      value = value << 1U | (get_byte(position_ / 8) >> (7 - position_ % 8) & 1U);
    }
    return value;
  }

  std::uint32_t read_exp_golomb() {
    unsigned zero_count = 0;
    while (zero_count < 31 && read_bits(1) == 0) {
      ++zero_count;
    }
    return (1U << zero_count) - 1 + read_bits(zero_count);
  }

 private:
  [[nodiscard]] unsigned get_byte(std::size_t index) const {
    if (index >= bytes_.size()) {
      throw std::runtime_error("OpenH264 wrote a NAL unit that ends inside its header");
    }
    return bytes_[index];
  }

  ByteView bytes_;
  std::size_t position_ = 0;
};

/// Reads ref_pic_list_modification(), and returns the long-term index that it selects.
std::optional<std::uint32_t> read_reference_selection(BitReader& reader) {
  constexpr std::uint32_t long_term_operation = 2;
  constexpr std::uint32_t end_operation = 3;
  std::optional<std::uint32_t> index;
  if (reader.read_bits(1) != 0) {
    for (std::uint32_t operation = 0; (operation = reader.read_exp_golomb()) != end_operation;) {
      const std::uint32_t argument = reader.read_exp_golomb();
      index = operation == long_term_operation ? argument : index;
    }
  }
  return index;
}

/// Reads dec_ref_pic_marking() of a slice that is not IDR.
std::optional<LongTermMarking> read_marking(BitReader& reader, std::uint32_t frame_number, unsigned bit_count) {
  constexpr std::uint32_t mark_earlier_operation = 3;
  constexpr std::uint32_t clear_operation = 5;
  constexpr std::uint32_t mark_current_operation = 6;
  std::optional<LongTermMarking> marking;
  if (reader.read_bits(1) != 0) {
    for (std::uint32_t operation = 0; (operation = reader.read_exp_golomb()) != 0;) {
      const std::uint32_t argument = operation == clear_operation ? 0 : reader.read_exp_golomb();
      if (operation == mark_earlier_operation) {
        marking = {reader.read_exp_golomb(), (frame_number - argument - 1) % (1U << bit_count)};
      } else if (operation == mark_current_operation) {
        marking = {argument, frame_number};
      }
    }
  }
  return marking;
}

}  // namespace

std::optional<SliceHeader> SliceHeaderReader::read_nal_unit(ByteView nal_unit) {
  BitReader reader(ByteView(std::ranges::find(nal_unit, 1), nal_unit.end()));
  const unsigned type = reader.read_bits(16) & 31U;
  if (type == sequence_parameters_type) {
    reader.read_bits(24);      // profile_idc, constraint flags and level_idc
    reader.read_exp_golomb();  // seq_parameter_set_id
    const unsigned bit_count = reader.read_exp_golomb() + 4;
    if (bit_count > frame_number_bit_count_max) {
      throw std::runtime_error("OpenH264 wrote a log2_max_frame_num above 16");
    }
    frame_number_bit_count_ = bit_count;
    picture_order_bit_count_ = reader.read_exp_golomb() == 0 ? reader.read_exp_golomb() + 4 : 0;
  }
  if (type != slice_type && type != idr_slice_type) {
    return std::nullopt;
  }
  reader.read_exp_golomb();  // first_mb_in_slice
  reader.read_exp_golomb();  // slice_type
  reader.read_exp_golomb();  // pic_parameter_set_id
  const std::uint32_t frame_number = reader.read_bits(frame_number_bit_count_);
  if (type == idr_slice_type) {
    // With long-term references enabled, every IDR picture takes index 0.
    return SliceHeader{.idr_picture_id = reader.read_exp_golomb(), .marking = LongTermMarking{}};
  }
  reader.read_bits(picture_order_bit_count_);
  if (reader.read_bits(1) != 0) {
    reader.read_exp_golomb();  // num_ref_idx_l0_active_minus1
  }
  return SliceHeader{.reference_long_term_index = read_reference_selection(reader),
                     .marking = read_marking(reader, frame_number, frame_number_bit_count_),
                     .has_last_frame_number = frame_number + 1 == 1U << frame_number_bit_count_};
}

}  // namespace twinrender
