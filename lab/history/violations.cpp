#include "history/violations.h"

namespace twinrender {

void Violations::merge(const Violations& other) {
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    Entry& entry = entries_[index];
    const Entry& addition = other.entries_[index];
    entry.count += addition.count;
    entry.examples.insert(entry.examples.end(), addition.examples.begin(), addition.examples.end());
    entry.examples.resize(std::min(entry.examples.size(), example_count_max));
  }
}

std::vector<Promise> Violations::get_violated_promises() const {
  std::vector<Promise> promises;
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    if (entries_[index].count > 0) {
      promises.push_back(static_cast<Promise>(index));
    }
  }
  return promises;
}

}  // namespace twinrender
