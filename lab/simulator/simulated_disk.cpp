#include "simulator/simulated_disk.h"

#include <algorithm>

#include "protocol/overloaded.h"

namespace twinrender {

SimulatedDisk::SimulatedDisk(std::function<TimePoint()> get_time, std::uint64_t seed)
    : get_time_(std::move(get_time)), random_(seed), secret_random_(~seed) {}

std::vector<std::string> SimulatedDisk::list_files() const {
  std::vector<std::string> names;
  names.reserve(files_.size());
  for (const auto& [name, data] : files_) {
    names.push_back(name);
  }
  return names;
}

Bytes SimulatedDisk::read_file(const std::string& name) const {
  return files_.at(name);
}

void SimulatedDisk::submit_operation(DiskQueue queue, std::uint64_t sequence, DiskOperation operation) {
  // Latencies overlap instead of adding up, which models one fsync for all waiting writes.
  const Duration latency = latency_min_ + Duration(random_() % ((latency_max_ - latency_min_).count() + 1));
  queues_[static_cast<std::size_t>(queue)].operations.push_back(
      {get_time_() + latency, sequence, std::move(operation)});
}

TimePoint SimulatedDisk::get_deadline() const {
  return is_blocked_ ? never : std::min(queues_[0].get_deadline(), queues_[1].get_deadline());
}

std::optional<DiskCompletion> SimulatedDisk::take_completion() {
  const auto queue = std::ranges::min_element(queues_, {}, &Queue::get_deadline);
  if (get_deadline() > get_time_()) {
    return std::nullopt;
  }
  PendingOperation pending = std::move(queue->operations.front());
  queue->operations.pop_front();
  DiskCompletion completion{static_cast<DiskQueue>(queue - queues_.begin()), pending.sequence};
  if (is_full_ && !std::holds_alternative<RemoveFile>(pending.operation) &&
      !std::holds_alternative<TruncateFile>(pending.operation)) {
    tear_operation(std::move(pending.operation));
    queue->has_failed = true;
    completion.error = "cannot write to the simulated disk: No space left on device";
  } else {
    execute_operation(pending.operation);
  }
  return completion;
}

void SimulatedDisk::set_latency(Duration latency_min, Duration latency_max) {
  latency_min_ = latency_min;
  latency_max_ = latency_max;
}

void SimulatedDisk::cut_power() {
  for (Queue& queue : queues_) {
    if (queue.has_failed) {
      continue;
    }
    const std::size_t finished_count = random_() % (queue.operations.size() + 1);
    for (std::size_t index = 0; index < finished_count; ++index) {
      execute_operation(queue.operations[index].operation);
    }
    if (finished_count < queue.operations.size()) {
      tear_operation(std::move(queue.operations[finished_count].operation));
    }
  }
  queues_ = {};
}

void SimulatedDisk::corrupt_random_bit() {
  if (files_.empty()) {
    return;
  }
  Bytes& data = std::next(files_.begin(), random_() % files_.size())->second;
  if (!data.empty()) {
    const std::size_t bit_index = random_() % (data.size() * 8);
    data[bit_index / 8] ^= 1U << (bit_index % 8);
  }
}

void SimulatedDisk::restore_files(Files files) {
  files_ = std::move(files);
  queues_ = {};
}

void SimulatedDisk::execute_operation(const DiskOperation& operation) {
  std::visit(Overloaded{[&](const AppendToFile& append) {
                          Bytes& data = files_[append.name];
                          data.insert(data.end(), append.data.begin(), append.data.end());
                        },
                        [&](const ReplaceFile& replace) { files_[replace.name] = replace.data.copy_bytes(); },
                        [&](const RemoveFile& remove) { files_.erase(remove.name); },
                        [&](const TruncateFile& truncate) {
                          Bytes& data = files_.at(truncate.name);
                          data.resize(std::min(data.size(), truncate.size));
                        }},
             operation);
}

void SimulatedDisk::tear_operation(DiskOperation operation) {
  if (auto* append = std::get_if<AppendToFile>(&operation)) {
    // Sectors reach the medium in any order: the end is missing, and so may be the beginning.
    append->data.resize(random_() % (append->data.size() + 1));
    if (random_() % 2 == 0) {
      std::fill_n(append->data.begin(), random_() % (append->data.size() + 1), 0);
    }
    execute_operation(operation);
  }
}

}  // namespace twinrender
