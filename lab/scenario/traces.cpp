#include "scenario/traces.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "config/input_file.h"
#include "protocol/errors.h"
#include "scenario/csv_reader.h"
#include "scenario/scenario_limits.h"

namespace twinrender {
namespace {

using namespace scenario_limits;

/// Admits Unix times in milliseconds.
constexpr double timestamp_max = 1e13;
constexpr double full_turn_rad = 2 * std::numbers::pi;

void append_time(const CsvReader& reader, std::size_t column, std::vector<double>& times) {
  const double time = reader.get_number(column, 0.0, timestamp_max);
  if (!times.empty() && time < times.back()) {
    reader.throw_error(fmt::format("the time {} follows {}; expected rows in time order", time, times.back()));
  }
  times.push_back(time);
}

void check_time_span(const std::filesystem::path& path, const std::vector<double>& times) {
  if (times.empty() || times.front() == times.back()) {
    throw InputError(fmt::format("{}: expected at least two rows with different times", path.string()));
  }
}

}  // namespace

RoundTripTrace::RoundTripTrace(const std::filesystem::path& path) {
  CsvReader reader(path, table_size_max);
  const std::size_t time_column = reader.get_column("time_ms");
  const std::size_t round_trip_column = reader.get_column("round_trip_ms");
  while (reader.read_row()) {
    append_time(reader, time_column, times_ms_);
    round_trips_ms_.push_back(reader.get_number(round_trip_column, 0.0, 2 * delay_max_ms));
  }
  check_time_span(path, times_ms_);
}

double RoundTripTrace::get_round_trip_ms(Duration time) const {
  // The last row lasts for the mean interval.
  const auto row_count = static_cast<double>(times_ms_.size());
  const double period_ms = (times_ms_.back() - times_ms_.front()) * row_count / (row_count - 1);
  const double time_ms =
      times_ms_.front() + std::fmod(std::max(std::chrono::duration<double, std::milli>(time).count(), 0.0), period_ms);
  return round_trips_ms_[std::ranges::upper_bound(times_ms_, time_ms) - times_ms_.begin() - 1];
}

DeliveryTrace::DeliveryTrace(const std::filesystem::path& path) {
  auto file = open_input_file(path, table_size_max);
  std::string line;
  for (std::size_t line_number = 1; std::getline(file, line); ++line_number) {
    if (absl::StripAsciiWhitespace(line).empty()) {
      continue;
    }
    const std::int64_t minimum_ms = times_.empty() ? 0 : times_.back() / 1ms;
    constexpr auto maximum_ms = static_cast<std::int64_t>(time_max_s * 1000);
    std::int64_t time_ms = 0;
    if (!absl::SimpleAtoi(line, &time_ms) || time_ms < minimum_ms || time_ms > maximum_ms) {
      throw InputError(fmt::format("{}:{}: expected a whole number of milliseconds from {} to {}", path.string(),
                                   line_number, minimum_ms, maximum_ms));
    }
    times_.emplace_back(time_ms * 1ms);
  }
  if (times_.empty() || times_.back() == Duration{}) {
    throw InputError(fmt::format("{}: expected at least one delivery time above 0", path.string()));
  }
}

std::int64_t DeliveryTrace::find_opportunity(Duration time) const {
  // The last opportunity of one repetition is at the time at which the next one starts.
  const std::int64_t repetition = (time - 1ns) / times_.back();
  return repetition * std::ssize(times_) +
         (std::ranges::lower_bound(times_, time - repetition * times_.back()) - times_.begin());
}

Duration DeliveryTrace::get_opportunity_time(std::int64_t index) const {
  return index / std::ssize(times_) * times_.back() + times_[index % std::ssize(times_)];
}

HeadTrace::HeadTrace(const std::filesystem::path& path) {
  CsvReader reader(path, table_size_max);
  const std::size_t time_column = reader.get_column("time_s");
  const std::size_t yaw_column = reader.get_column("yaw_rad");
  const std::size_t pitch_column = reader.get_column("pitch_rad");
  const std::optional<std::size_t> roll_column = reader.find_column("roll_rad");
  // Refuses most tables in degrees.
  constexpr double angle_max = 2 * full_turn_rad;
  while (reader.read_row()) {
    append_time(reader, time_column, times_s_);
    angles_rad_.push_back({reader.get_number(yaw_column, -angle_max, angle_max),
                           reader.get_number(pitch_column, -angle_max, angle_max),
                           reader.find_number(roll_column, -angle_max, angle_max).value_or(0)});
  }
  check_time_span(path, times_s_);
}

ViewPose HeadTrace::get_pose(double time_s) const {
  const double row_time_s = times_s_.front() + std::abs(std::remainder(time_s, 2 * get_duration_s()));
  const std::size_t end_index =
      std::min<std::size_t>(std::ranges::upper_bound(times_s_, row_time_s) - times_s_.begin(), times_s_.size() - 1);
  const double interval_s = times_s_[end_index] - times_s_[end_index - 1];
  const double weight = interval_s > 0 ? (row_time_s - times_s_[end_index - 1]) / interval_s : 1;
  const auto get_angle = [&](std::size_t axis) {
    const double start_rad = angles_rad_[end_index - 1][axis];
    const double angle_rad =
        start_rad + weight * std::remainder(angles_rad_[end_index][axis] - start_rad, full_turn_rad);
    return std::llround(angle_rad / full_turn_rad * 65536);
  };
  return {.yaw = static_cast<std::uint16_t>(get_angle(0)),
          .pitch = static_cast<std::int16_t>(get_angle(1)),
          .roll = static_cast<std::int16_t>(get_angle(2))};
}

}  // namespace twinrender
