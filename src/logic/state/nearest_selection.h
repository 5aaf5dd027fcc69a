#pragma once

#include <bit>

#include "logic/state/nearest_index.h"

namespace twinrender {

[[nodiscard]] inline std::uint64_t square_length(std::int64_t value) {
  return static_cast<std::uint64_t>(value) * static_cast<std::uint64_t>(value);
}

/// The nearest of the entities that it is offered. A thread has one at a time.
class NearestSelection {
 public:
  explicit NearestSelection(const NearestQuery& query) : query_(query), distance_max_(square_length(query.range_cm)) {}

  /// No entity at a larger squared distance can be selected.
  [[nodiscard]] std::uint64_t get_distance_max() const { return distance_max_; }
  [[nodiscard]] std::size_t get_offered_count() const { return offered_count_; }

  void offer_entity(const NearbyEntity& entity) {
    ++offered_count_;
    if (const std::uint64_t distance = compute_squared_distance(query_.center, entity.position);
        distance <= distance_max_) {
      add_candidate({distance, entity});
    }
  }

  /// Offers those entities of a sorted cell that can be selected. The first middle_index lie west of the center, and
  /// none is nearer than north_gap_cm to its north or south.
  void offer_cell(std::span<const NearbyEntity> entities, std::ptrdiff_t middle_index, std::int64_t north_gap_cm) {
    std::span west = entities.first(middle_index);
    std::span east = entities.subspan(middle_index);
    const auto is_in_reach = [&](const NearbyEntity& entity) {
      return square_length(std::int64_t{entity.position.east_cm} - query_.center.east_cm) +
                 square_length(north_gap_cm) <=
             distance_max_;
    };
    while (!west.empty() || !east.empty()) {
      east = !east.empty() && is_in_reach(east.front()) ? offer_western_block(east) : east.first(0);
      west = !west.empty() && is_in_reach(west.back()) ? offer_eastern_block(west) : west.first(0);
    }
  }

  /// Makes get_distance_max() exact.
  void tighten_bound() {
    if (!is_sorted() && candidates_.size() >= query_.count_max) {
      discard_far_candidates();
    }
  }

  void write_result(std::vector<NearbyEntity>& result) {
    if (!is_sorted()) {
      std::ranges::sort(candidates_, is_nearer);
      candidates_.resize(std::min(candidates_.size(), query_.count_max));
    }
    result.resize(candidates_.size());
    std::ranges::transform(candidates_, result.begin(), &Candidate::entity);
  }

 private:
  struct Candidate {
    std::uint64_t distance = 0;
    NearbyEntity entity;
  };

  static constexpr std::size_t block_size = 16;
  /// Up to this count, inserting in order is faster than selecting in batches.
  static constexpr std::size_t sorted_count_max = 24;

  static constexpr auto is_nearer = [](const Candidate& first, const Candidate& second) {
    return first.distance < second.distance ||
           (first.distance == second.distance && first.entity.id < second.entity.id);
  };

  static std::vector<Candidate>& get_empty_scratch() {
    thread_local std::vector<Candidate> candidates;
    candidates.clear();
    return candidates;
  }

  [[nodiscard]] bool is_sorted() const { return query_.count_max <= sorted_count_max; }

  /// Offers some of the first entities, and returns the others.
  std::span<const NearbyEntity> offer_western_block(std::span<const NearbyEntity> entities) {
    const auto is_at_position = [&](const NearbyEntity& entity) {
      return entity.position == entities.front().position;
    };
    if (entities.size() <= block_size || !is_at_position(entities[block_size])) {
      offer_block(entities.first(std::min(entities.size(), block_size)));
      return entities.subspan(std::min(entities.size(), block_size));
    }
    const auto end = std::ranges::partition_point(entities, is_at_position);
    offer_coincident_entities({entities.begin(), end});
    return {end, entities.end()};
  }

  std::span<const NearbyEntity> offer_eastern_block(std::span<const NearbyEntity> entities) {
    const auto is_elsewhere = [&](const NearbyEntity& entity) { return entity.position != entities.back().position; };
    const std::size_t other_count = entities.size() - std::min(entities.size(), block_size);
    if (other_count == 0 || is_elsewhere(entities[other_count - 1])) {
      offer_block(entities.subspan(other_count));
      return entities.first(other_count);
    }
    const auto start = std::ranges::partition_point(entities, is_elsewhere);
    offer_coincident_entities({start, entities.end()});
    return {entities.begin(), start};
  }

  /// Most entities of a block are too far north or south. A mask finds the others without unpredictable branches.
  void offer_block(std::span<const NearbyEntity> entities) {
    offered_count_ += entities.size();
    std::uint32_t mask = 0;
    for (std::size_t index = 0; index < entities.size(); ++index) {
      const WorldPosition position = entities[index].position;
      const std::uint64_t distance = square_length(std::int64_t{position.east_cm} - query_.center.east_cm) +
                                     square_length(std::int64_t{position.north_cm} - query_.center.north_cm);
      mask |= static_cast<std::uint32_t>(distance <= distance_max_) << index;
    }
    for (; mask != 0; mask &= mask - 1) {
      offer_entity(entities[std::countr_zero(mask)]);
    }
  }

  /// They are in id order, so only the first ones can be selected.
  void offer_coincident_entities(std::span<const NearbyEntity> entities) {
    for (const NearbyEntity& entity : entities.first(std::min(entities.size(), query_.count_max))) {
      offer_entity(entity);
    }
  }

  void add_candidate(const Candidate& candidate) {
    if (!is_sorted()) {
      candidates_.push_back(candidate);
      if (candidates_.size() / 2 >= query_.count_max) {
        discard_far_candidates();
      }
      return;
    }
    if (candidates_.size() < query_.count_max) {
      candidates_.push_back(candidate);
    } else if (!is_nearer(candidate, candidates_.back())) {
      return;
    }
    Candidate* slot = &candidates_.back();
    for (const Candidate* first = candidates_.data(); slot != first && is_nearer(candidate, slot[-1]); --slot) {
      *slot = slot[-1];
    }
    *slot = candidate;
    if (candidates_.size() == query_.count_max) {
      distance_max_ = candidates_.back().distance;
    }
  }

  void discard_far_candidates() {
    std::ranges::nth_element(candidates_, candidates_.begin() + static_cast<std::ptrdiff_t>(query_.count_max - 1),
                             is_nearer);
    candidates_.resize(query_.count_max);
    distance_max_ = candidates_.back().distance;
  }

  NearestQuery query_;
  std::uint64_t distance_max_;
  std::size_t offered_count_ = 0;
  std::vector<Candidate>& candidates_ = get_empty_scratch();
};

}  // namespace twinrender
