#include "edge/cue_sender.h"

#include <fmt/core.h>

#include <stdexcept>

namespace twinrender {

std::optional<std::string> find_cue_limit_error(std::span<const Cue> cues) {
  std::size_t data_size = 0;
  for (const Cue& cue : cues) {
    data_size += cue.data.size();
  }
  if (cues.size() <= cue_count_max && data_size <= cue_data_size_max) {
    return std::nullopt;
  }
  return fmt::format("a frame has {} cues with {} bytes of data, but cue_count_max={} and cue_data_size_max={}",
                     cues.size(), data_size, cue_count_max, cue_data_size_max);
}

std::vector<FrameCue> copy_cues(Tick tick, std::span<const Cue> cues) {
  if (const std::optional<std::string> error = find_cue_limit_error(cues)) {
    throw std::length_error(*error);
  }
  std::vector<FrameCue> copies;
  copies.reserve(cues.size());
  for (const Cue& cue : cues) {
    copies.push_back({cue.id, tick, Bytes(cue.data.begin(), cue.data.end())});
  }
  return copies;
}

void CueSender::add_cues(std::vector<FrameCue> cues) {
  std::erase_if(backlog_, [&](const UnconfirmedCue& entry) {
    return entry.carried_tick && *entry.carried_tick <= decoded_tick_;
  });
  for (FrameCue& cue : cues) {
    if (emitted_ids_.try_insert(cue.id)) {
      backlog_.push_back({std::move(cue)});
    }
  }
  auto first = backlog_.end();
  for (std::size_t size = 0;
       first != backlog_.begin() && size + (first - 1)->cue.get_encoded_size_max() <= backlog_size_max;) {
    size += (--first)->cue.get_encoded_size_max();
  }
  backlog_.erase(backlog_.begin(), first);
}

std::vector<FrameCue> CueSender::list_carried_cues(Tick tick) {
  std::vector<FrameCue> cues;
  std::size_t size = 0;
  for (UnconfirmedCue& entry : backlog_) {
    size += entry.cue.get_encoded_size_max();
    if (size > carried_cue_size_max) {
      break;
    }
    entry.carried_tick = entry.carried_tick.value_or(tick);
    cues.push_back(entry.cue);
  }
  return cues;
}

}  // namespace twinrender
