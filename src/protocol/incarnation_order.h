// An incarnation id orders the handles of one session. Its digits in a mixed radix are, from the most significant: the
// tick of the first attach request, the handle's age at that tick, the number of the clock's epoch, and a random value.
#pragma once

#include <bit>
#include <optional>

#include "protocol/incarnation.h"
#include "protocol/tick_clock.h"

namespace twinrender {

/// The number of ids per tick.
inline constexpr std::uint64_t incarnation_id_stride = std::numeric_limits<std::uint64_t>::max() / (tick_max + 2);

/// The leader gives each clock epoch the number after its predecessor's, modulo this count.
inline constexpr std::uint64_t clock_epoch_number_count = 16;

/// The number lies above the epoch's low byte.
[[nodiscard]] constexpr std::uint64_t get_clock_epoch_number(std::uint64_t clock_epoch) {
  return (clock_epoch >> 8U) % clock_epoch_number_count;
}

namespace incarnation_digits {

/// The age in ticks is a mantissa of 6 bits, shifted by up to 14.
inline constexpr unsigned mantissa_bit_count = 6;
inline constexpr std::uint64_t codes_per_shift = 1U << (mantissa_bit_count - 1);
inline constexpr std::uint64_t age_code_count = 16 * codes_per_shift;
inline constexpr std::uint64_t epoch_count = clock_epoch_number_count;
inline constexpr std::uint64_t random_count = (incarnation_id_stride - 1) / (age_code_count * epoch_count);

/// Rounds down.
[[nodiscard]] constexpr std::uint64_t encode_age(TickCount age) {
  const unsigned shift = std::max(static_cast<unsigned>(std::bit_width(age)), mantissa_bit_count) - mantissa_bit_count;
  return std::min(shift * codes_per_shift + (age >> shift), age_code_count - 1);
}

[[nodiscard]] constexpr TickCount decode_age(std::uint64_t code) {
  const std::uint64_t shift = std::max<std::uint64_t>(code / codes_per_shift, 1) - 1;
  return (code - shift * codes_per_shift) << shift;
}

/// Returns the two digits between the tick and the random value.
[[nodiscard]] constexpr std::uint64_t get_age_and_epoch(IncarnationId id) {
  return (id.get_value() - 1) % incarnation_id_stride / random_count;
}

}  // namespace incarnation_digits

/// age counts the ticks from the handle's connect to request_tick, which is of clock_epoch. Never returns 0.
[[nodiscard]] constexpr IncarnationId create_incarnation_id(Tick request_tick, std::uint64_t random_value,
                                                            TickCount age = 0, std::uint64_t clock_epoch = 0) {
  using namespace incarnation_digits;
  const std::uint64_t age_code = encode_age(age);
  // The tick takes the age's rounding error, so that their difference is exact.
  const std::uint64_t rounding_error = std::min(age - decode_age(age_code), age / codes_per_shift);
  const std::uint64_t tick = request_tick.get_value() - std::min(rounding_error, request_tick.get_value());
  return tick * incarnation_id_stride + 1 +
         (age_code * epoch_count + get_clock_epoch_number(clock_epoch)) * random_count + random_value % random_count;
}

[[nodiscard]] constexpr Tick get_request_tick(IncarnationId id) {
  return Tick{id.get_value() / incarnation_id_stride};
}

/// Extrapolates the clock of the id's epoch, so the result is negative for a connect before the cluster's first tick.
[[nodiscard]] constexpr std::int64_t get_connect_tick(IncarnationId id) {
  using namespace incarnation_digits;
  return static_cast<std::int64_t>(get_request_tick(id).get_value() - decode_age(get_age_and_epoch(id) / epoch_count));
}

/// The clock stops between two epochs, so only ids of one epoch compare by their connects. An id from after
/// current_tick belongs to a restored history or to an earlier release, and is no successor. own_request_tick is
/// exact, whereas the tick in own_id is lowered by the rounding error of its age. Ids up to imported_tick are of
/// another cluster, whose epochs have unrelated numbers.
[[nodiscard]] constexpr bool is_successor(IncarnationId other_id, IncarnationId own_id, Tick own_request_tick,
                                          Tick current_tick, std::optional<Tick> imported_tick = std::nullopt) {
  using namespace incarnation_digits;
  const bool is_same_epoch = get_age_and_epoch(other_id) % epoch_count == get_age_and_epoch(own_id) % epoch_count &&
                             !(imported_tick && get_request_tick(other_id) <= *imported_tick);
  return get_request_tick(other_id) <= current_tick &&
         (is_same_epoch ? get_connect_tick(other_id) > get_connect_tick(own_id)
                        : get_request_tick(other_id) > own_request_tick);
}

}  // namespace twinrender
