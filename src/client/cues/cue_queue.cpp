#include "client/cues/cue_queue.h"

#include <algorithm>

#include "twinrender/cue.h"

namespace twinrender {
namespace {

template <typename Cue>
void append_cue(std::vector<Cue>& cues, Cue cue) {
  if (cues.size() == CueQueue::cue_count_max) {
    cues.erase(cues.begin());
  }
  cues.push_back(std::move(cue));
}

}  // namespace

void CueQueue::add_cues(StreamEpoch epoch, std::vector<FrameCue> cues) {
  for (FrameCue& cue : cues) {
    const auto is_same_cue = [&](const PendingCue& other) { return other.epoch == epoch && other.cue.id == cue.id; };
    if (cue.data.size() <= cue_data_size_max && !released_ids_.contains(cue.id) &&
        std::ranges::none_of(pending_, is_same_cue)) {
      append_cue(pending_, {epoch, std::move(cue)});
    }
  }
}

void CueQueue::release_cues(StreamEpoch epoch, Tick tick) {
  for (PendingCue& pending : pending_) {
    // The displayed stream inherits what its predecessor had delivered, since it may have started after that tick.
    pending.epoch = pending.epoch == displayed_epoch_ ? epoch : pending.epoch;
    if (pending.epoch == epoch && pending.cue.tick <= tick && released_ids_.try_insert(pending.cue.id)) {
      append_cue(released_, pending.cue);
    }
  }
  // A lower epoch is that of a cancelled twin.
  std::erase_if(pending_, [&](const PendingCue& pending) {
    return pending.epoch < epoch || released_ids_.contains(pending.cue.id);
  });
}

std::optional<FrameCue> CueQueue::take_cue() {
  if (released_.empty()) {
    return std::nullopt;
  }
  FrameCue cue = std::move(released_.front());
  released_.erase(released_.begin());
  return cue;
}

}  // namespace twinrender
