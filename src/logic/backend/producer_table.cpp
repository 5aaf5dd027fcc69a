#include "logic/backend/producer_table.h"

#include "protocol/sha256.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

constexpr std::size_t digest_size = 16;

Bytes compute_digests(std::span<const Bytes> payloads) {
  Bytes digests;
  digests.reserve(payloads.size() * digest_size);
  for (const Bytes& payload : payloads) {
    std::copy_n(compute_sha256({payload}).begin(), digest_size, std::back_inserter(digests));
  }
  return digests;
}

/// All that format 8 stores of a batch's payloads.
std::uint64_t hash_payloads(std::span<const Bytes> payloads) {
  std::uint64_t hash = 0;
  for (const Bytes& payload : payloads) {
    hash = extend_hash(hash, hash_bytes(payload));
  }
  return hash;
}

}  // namespace

std::uint64_t ProducerTable::find_producer_id(const std::string& name, FormatVersion format_version) const {
  for (std::uint64_t id = hash_bytes(encode_message(name));; ++id) {
    if (const Producer* producer = producers_.find(id);
        producer == nullptr || producer->name == name || format_version < 9) {
      return id;
    }
  }
}

BackendError ProducerTable::compare_range(const AppliedRange& range, const CommandBatch& batch,
                                          bool should_use_local_digests) {
  const std::uint64_t first_sequence = std::max(range.first_sequence, batch.first_sequence);
  const std::uint64_t end_sequence = std::min(range.end_sequence, batch.first_sequence + batch.payloads.size());
  if (first_sequence >= end_sequence) {
    return BackendError::none;
  }
  const auto payloads =
      std::span(batch.payloads).subspan(first_sequence - batch.first_sequence, end_sequence - first_sequence);
  bool is_equal = false;
  if (!range.payload_hash || (should_use_local_digests && !range.digests.empty())) {
    is_equal = std::ranges::equal(
        compute_digests(payloads),
        ByteView(range.digests)
            .subspan((first_sequence - range.first_sequence) * digest_size, payloads.size() * digest_size));
  } else if (payloads.size() == range.end_sequence - range.first_sequence) {
    is_equal = hash_payloads(payloads) == range.payload_hash;
  } else {
    return BackendError::sequence_expired;
  }
  return is_equal ? BackendError::none : BackendError::sequence_conflict;
}

BackendResult ProducerTable::compare_batch(const Producer* producer, const CommandBatch& batch,
                                           bool should_use_local_digests) const {
  BackendResult result{.next_sequence = producer != nullptr ? producer->ranges.back().end_sequence : 1};
  if (producer != nullptr ? producer->name != batch.producer : producers_.get_records().size() >= producer_count_max) {
    result.error = producer != nullptr ? BackendError::sequence_conflict : BackendError::too_many_producers;
  } else if (batch.first_sequence > result.next_sequence) {
    result.error = BackendError::sequence_gap;
  } else if (producer != nullptr && !batch.payloads.empty()) {
    if (batch.first_sequence < producer->ranges.front().first_sequence) {
      result.error = BackendError::sequence_expired;
    }
    for (const AppliedRange& range : producer->ranges) {
      if (const BackendError error = compare_range(range, batch, should_use_local_digests);
          error != BackendError::none && result.error != BackendError::sequence_conflict) {
        result.error = error;
      }
    }
  }
  return result;
}

BackendResult ProducerTable::check_batch(const CommandBatch& batch, FormatVersion format_version) const {
  const Producer* producer = producers_.find(find_producer_id(batch.producer, format_version));
  BackendResult result = compare_batch(producer, batch, true);
  if (result.error == BackendError::none) {
    result.command_ticks = list_command_ticks(producer, batch, 0);
  }
  return result;
}

std::vector<Tick> ProducerTable::list_command_ticks(const Producer* producer, const CommandBatch& batch, Tick tick) {
  std::vector<Tick> ticks(batch.payloads.size(), tick);
  for (const AppliedRange& range : producer != nullptr ? std::span(producer->ranges) : std::span<AppliedRange>()) {
    for (std::uint64_t sequence = std::max(range.first_sequence, batch.first_sequence);
         sequence < std::min(range.end_sequence, batch.first_sequence + ticks.size()); ++sequence) {
      ticks[sequence - batch.first_sequence] = range.tick;
    }
  }
  return ticks;
}

BackendResult ProducerTable::apply_batch(const CommandBatch& batch, Tick tick, FormatVersion format_version,
                                         absl::FunctionRef<void(ByteView)> apply_payload) {
  const std::uint64_t id = find_producer_id(batch.producer, format_version);
  const Producer* producer = std::as_const(producers_).find(id);
  BackendResult result = compare_batch(producer, batch, true);
  const std::uint64_t next_sequence = result.next_sequence;
  const std::uint64_t end_sequence = batch.first_sequence + batch.payloads.size();
  if (end_sequence > next_sequence) {
    // Every node must apply the same commands. Format 8 applies them also after some that it cannot compare.
    const BackendError error = compare_batch(producer, batch, false).error;
    if (error != BackendError::none && (error != BackendError::sequence_expired || format_version >= 9)) {
      result.error = result.error != BackendError::none ? result.error : error;
      // Format 8 applies the rest of a later copy, once it can no longer compare the conflict. The backend's repeat
      // gets its 409 from check_batch(), and enters no log.
      if (format_version < 9 && result.error == BackendError::sequence_conflict) {
        result.error = BackendError::unavailable;
      }
      return result;
    }
    // A refusal would promise that the batch has no effect.
    result.error = result.error == BackendError::none ? BackendError::none : BackendError::unavailable;
  } else if (result.error != BackendError::none) {
    return result;
  }
  result.command_ticks = list_command_ticks(producer, batch, tick);
  if (end_sequence > next_sequence) {
    const auto payloads = std::span(batch.payloads).last(end_sequence - next_sequence);
    append_range(id, batch.producer,
                 {next_sequence, end_sequence, tick, compute_digests(payloads),
                  format_version < 9 ? std::optional(hash_payloads(payloads)) : std::nullopt});
    command_count_ += payloads.size();
    result.next_sequence = end_sequence;
    std::ranges::for_each(payloads, apply_payload);
  }
  return result;
}

void ProducerTable::append_range(std::uint64_t id, const std::string& name, AppliedRange range) {
  Producer* producer = producers_.find(id);
  std::vector<AppliedRange>& ranges = (producer != nullptr ? *producer : producers_.insert({id, name})).ranges;
  stored_digest_size_ += ranges.emplace_back(std::move(range)).get_stored_digest_size();
  if (ranges.size() > retained_batch_count) {
    stored_digest_size_ -= ranges.front().get_stored_digest_size();
    ranges.erase(ranges.begin());
  }
}

bool ProducerTable::load_part(WireReader& reader) {
  const auto store_producer = [this](Producer producer) {
    const auto is_valid = [](const AppliedRange& range) {
      return range.first_sequence < range.end_sequence &&
             (range.payload_hash || range.digests.size() / digest_size == range.end_sequence - range.first_sequence);
    };
    check_invariant(producers_.find(producer.id) == nullptr && !producer.ranges.empty() &&
                        std::ranges::all_of(producer.ranges, is_valid),
                    "the snapshot's producer id={} is repeated or malformed", producer.id);
    for (const AppliedRange& range : producers_.insert(std::move(producer)).ranges) {
      stored_digest_size_ += range.get_stored_digest_size();
    }
  };
  return producers_.load_part(reader, store_producer, command_count_);
}

}  // namespace twinrender
