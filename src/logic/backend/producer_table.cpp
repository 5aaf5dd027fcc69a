#include "logic/backend/producer_table.h"

#include "world/state_hash.h"

namespace twinrender {
namespace {

std::uint64_t hash_payloads(std::span<const Bytes> payloads) {
  std::uint64_t hash = 0;
  for (const Bytes& payload : payloads) {
    hash = extend_hash(hash, hash_bytes(payload));
  }
  return hash;
}

}  // namespace

BackendResult ProducerTable::apply_batch(const CommandBatch& batch, Tick tick,
                                         absl::FunctionRef<void(ByteView)> apply_payload) {
  const std::uint64_t id = hash_bytes(encode_message(batch.producer));
  const std::span<const Bytes> payloads = batch.payloads;
  const std::uint64_t end_sequence = batch.first_sequence + payloads.size();
  Producer* producer = producers_.find(id);
  const std::uint64_t next_sequence = producer != nullptr ? producer->ranges.back().end_sequence : 1;
  const auto refuse_batch = [&](BackendError error) {
    return BackendResult{.error = error, .next_sequence = next_sequence};
  };
  if (producer != nullptr ? producer->name != batch.producer : producers_.get_records().size() >= producer_count_max) {
    return refuse_batch(producer != nullptr ? BackendError::sequence_conflict : BackendError::too_many_producers);
  }
  if (batch.first_sequence > next_sequence) {
    return refuse_batch(BackendError::sequence_gap);
  }
  BackendResult result{.next_sequence = std::max(next_sequence, end_sequence),
                       .command_ticks = std::vector<Tick>(payloads.size())};
  if (end_sequence > next_sequence) {
    std::fill(result.command_ticks.end() - (end_sequence - next_sequence), result.command_ticks.end(), tick);
  }
  for (const AppliedRange& range : producer != nullptr ? std::span(producer->ranges) : std::span<AppliedRange>()) {
    if (range.first_sequence >= batch.first_sequence && range.end_sequence <= end_sequence &&
        range.payload_hash != hash_payloads(payloads.subspan(range.first_sequence - batch.first_sequence,
                                                             range.end_sequence - range.first_sequence))) {
      return refuse_batch(BackendError::sequence_conflict);
    }
    for (std::uint64_t sequence = std::max(range.first_sequence, batch.first_sequence);
         sequence < std::min(range.end_sequence, end_sequence); ++sequence) {
      result.command_ticks[sequence - batch.first_sequence] = range.tick;
    }
  }
  if (end_sequence <= next_sequence) {
    return result;
  }
  const std::span<const Bytes> new_payloads = payloads.last(end_sequence - next_sequence);
  std::vector<AppliedRange>& ranges =
      (producer != nullptr ? *producer : producers_.insert({id, batch.producer})).ranges;
  ranges.push_back({next_sequence, end_sequence, tick, hash_payloads(new_payloads)});
  if (ranges.size() > retained_batch_count) {
    ranges.erase(ranges.begin());
  }
  command_count_ += new_payloads.size();
  std::ranges::for_each(new_payloads, apply_payload);
  return result;
}

bool ProducerTable::load_part(WireReader& reader) {
  const auto store_producer = [this](Producer producer) {
    const auto is_valid = [](const AppliedRange& range) { return range.first_sequence < range.end_sequence; };
    check_invariant(producers_.find(producer.id) == nullptr && !producer.ranges.empty() &&
                        std::ranges::all_of(producer.ranges, is_valid),
                    "the snapshot's producer id={} is repeated or malformed", producer.id);
    producers_.insert(std::move(producer));
  };
  return producers_.load_part(reader, store_producer, command_count_);
}

}  // namespace twinrender
