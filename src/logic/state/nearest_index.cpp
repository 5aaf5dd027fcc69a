#include "logic/state/nearest_index.h"

#include <absl/container/inlined_vector.h>

#include "logic/state/entity_store.h"

namespace twinrender {
namespace {

/// Shifting each entity of a cell this many times costs about as much as loading the cell again.
constexpr std::size_t shift_factor_max = 64;

constexpr auto get_sort_key = [](const NearbyEntity& entity) {
  return std::tuple(entity.position.east_cm, entity.position.north_cm, entity.id);
};

std::uint64_t square(std::int64_t value) {
  return static_cast<std::uint64_t>(value) * static_cast<std::uint64_t>(value);
}

/// The nearest of the entities that it is offered.
class NearestSelection {
 public:
  explicit NearestSelection(const NearestQuery& query) : query_(query), distance_max_(square(query.range_cm)) {}

  /// No entity at a larger squared distance can be selected.
  [[nodiscard]] std::uint64_t get_distance_max() const { return distance_max_; }
  [[nodiscard]] std::size_t get_offered_count() const { return offered_count_; }

  /// Returns whether entity is among the nearest so far.
  bool offer_entity(const NearbyEntity& entity) {
    ++offered_count_;
    const std::uint64_t distance = compute_squared_distance(query_.center, entity.position);
    return distance <= distance_max_ && add_candidate({distance, entity});
  }

  /// Offers those entities of a sorted cell that can be selected. None is nearer than north_gap_cm to the north or
  /// south.
  void offer_cell(std::span<const NearbyEntity> entities, std::int64_t north_gap_cm) {
    const auto is_in_reach = [&](const NearbyEntity& entity) {
      return compute_squared_distance({query_.center.east_cm, 0}, {entity.position.east_cm, 0}) +
                 square(north_gap_cm) <=
             distance_max_;
    };
    const auto middle = std::ranges::partition_point(
        entities, [&](const NearbyEntity& entity) { return entity.position.east_cm < query_.center.east_cm; });
    // Entities at one position are in id order, so the first that is refused ends their run.
    for (auto entity = middle; entity != entities.end() && is_in_reach(*entity);) {
      const WorldPosition position = entity->position;
      const bool is_selected = offer_entity(*entity);
      ++entity;
      if (!is_selected && entity != entities.end() && entity->position == position) {
        entity = std::partition_point(entity, entities.end(),
                                      [&](const NearbyEntity& other) { return other.position == position; });
      }
    }
    for (auto run_end = middle; run_end != entities.begin() && is_in_reach(run_end[-1]);) {
      auto run_start = run_end - 1;
      if (const WorldPosition position = run_start->position;
          run_start != entities.begin() && run_start[-1].position == position) {
        run_start = std::partition_point(entities.begin(), run_start,
                                         [&](const NearbyEntity& other) { return other.position != position; });
      }
      std::ignore = std::all_of(run_start, run_end, [&](const NearbyEntity& entity) { return offer_entity(entity); });
      run_end = run_start;
    }
  }

  /// Keeps the bound of the distance.
  void clear_candidates() { heap_.clear(); }

  void write_result(std::vector<NearbyEntity>& result) {
    std::ranges::sort(heap_, {}, get_rank);
    result.resize(heap_.size());
    std::ranges::transform(heap_, result.begin(), &Candidate::entity);
  }

 private:
  struct Candidate {
    std::uint64_t distance = 0;
    NearbyEntity entity;
  };

  static constexpr auto get_rank = [](const Candidate& candidate) {
    return std::pair(candidate.distance, candidate.entity.id);
  };

  bool add_candidate(const Candidate& candidate) {
    if (heap_.size() == query_.count_max) {
      if (get_rank(candidate) > get_rank(heap_.front())) {
        return false;
      }
      std::ranges::pop_heap(heap_, {}, get_rank);
      heap_.pop_back();
    }
    heap_.push_back(candidate);
    std::ranges::push_heap(heap_, {}, get_rank);
    if (heap_.size() == query_.count_max) {
      distance_max_ = heap_.front().distance;
    }
    return true;
  }

  NearestQuery query_;
  std::uint64_t distance_max_;
  std::size_t offered_count_ = 0;
  absl::InlinedVector<Candidate, 64> heap_;  ///< The farthest is first.
};

}  // namespace

std::size_t NearestIndex::find_nearest(const EntityStore& store, const NearestQuery& query,
                                       std::vector<NearbyEntity>& result) {
  if (query.range_cm < 0 || query.count_max == 0) {
    result.clear();
    return 0;
  }
  NearestSelection selection(query);
  const Grid& grid = store.get_grid();
  std::size_t cell_count = 0;
  for (int radius = 0; square(grid.get_ring_gap_cm(query.center, radius)) <= selection.get_distance_max(); ++radius) {
    // Beyond one cell per entity, reading every entity is cheaper.
    if (radius > Grid::neighborhood_radius && cell_count > store.get_entity_count()) {
      record_later_moves(store);
      selection.clear_candidates();
      store.visit_entities([&](const Entity& entity) {
        if (!later_moved_ids_.contains(entity.id)) {
          selection.offer_entity(describe_entity(entity));
        }
      });
      for (const auto& [key, entities] : later_moved_entities_) {
        std::ranges::for_each(entities, [&](const NearbyEntity& entity) { selection.offer_entity(entity); });
      }
      break;
    }
    grid.visit_ring(query.center, radius, [&](CellKey key, std::int64_t east_gap_cm, std::int64_t north_gap_cm) {
      ++cell_count;
      if (square(east_gap_cm) + square(north_gap_cm) <= selection.get_distance_max()) {
        selection.offer_cell(load_cell(store, key), north_gap_cm);
      }
    });
  }
  selection.write_result(result);
  return selection.get_offered_count();
}

std::span<const NearbyEntity> NearestIndex::load_cell(const EntityStore& store, CellKey key) {
  if (const auto cell = cells_.find(key); cell != cells_.end()) {
    return cell->second.entities;
  }
  record_later_moves(store);
  const std::span<const EntityId> ids = store.get_cell_entity_ids(key);
  const auto moved = later_moved_entities_.find(key);
  if (ids.empty() && moved == later_moved_entities_.end()) {
    return {};
  }
  std::unique_lock lock(*loaded_cells_mutex_);
  if (const auto cell = loaded_cells_.find(key); cell != loaded_cells_.end()) {
    return cell->second.entities;
  }
  lock.unlock();
  std::vector<NearbyEntity> entities =
      moved != later_moved_entities_.end() ? moved->second : std::vector<NearbyEntity>{};
  entities.reserve(entities.size() + ids.size());
  store.prefetch_entities(ids);
  for (const EntityId id : ids) {
    if (!later_moved_ids_.contains(id)) {
      entities.push_back(describe_entity(*store.find_entity(id)));
    }
  }
  std::ranges::sort(entities, {}, get_sort_key);
  lock.lock();
  // A rehash moves the vectors, but not their elements.
  return loaded_cells_.try_emplace(key, SortedCell{std::move(entities)}).first->second.entities;
}

void NearestIndex::record_later_moves(const EntityStore& store) {
  const std::span<const EntityMove> moves = store.get_moves();
  for (; recorded_move_count_ < moves.size(); ++recorded_move_count_) {
    const EntityMove& move = moves[recorded_move_count_];
    if (later_moved_ids_.insert(move.has_next ? move.next.id : move.previous.id).second && move.has_previous) {
      later_moved_entities_[store.get_grid().get_cell_key(move.previous.position)].push_back(move.previous);
    }
  }
}

void NearestIndex::merge_loaded_cells() {
  if (!loaded_cells_.empty()) {
    cells_.merge(loaded_cells_);
    loaded_cells_.clear();
  }
}

void NearestIndex::apply_moves(const EntityStore& store) {
  const std::span<const EntityMove> moves = store.get_moves().subspan(applied_move_count_);
  if (moves.empty()) {
    return;
  }
  merge_loaded_cells();
  recorded_move_count_ = applied_move_count_ += moves.size();
  later_moved_ids_.clear();
  later_moved_entities_.clear();
  if (cells_.empty()) {
    return;
  }
  ++batch_number_;
  const Grid& grid = store.get_grid();
  for (const EntityMove& move : moves) {
    const CellKey previous_key = grid.get_cell_key(move.previous.position);
    const CellKey next_key = grid.get_cell_key(move.next.position);
    if (move.has_previous && move.has_next && previous_key == next_key) {
      edit_cell(next_key, &move.previous, &move.next);
      continue;
    }
    if (move.has_previous) {
      edit_cell(previous_key, &move.previous, nullptr);
    }
    if (move.has_next) {
      edit_cell(next_key, nullptr, &move.next);
    }
  }
}

void NearestIndex::finish_moves(const EntityStore& store) {
  merge_loaded_cells();
  apply_moves(store);
  recorded_move_count_ = applied_move_count_ = 0;
}

void NearestIndex::edit_cell(CellKey key, const NearbyEntity* previous, const NearbyEntity* next) {
  const auto entry = cells_.find(key);
  if (entry == cells_.end()) {
    return;
  }
  SortedCell& cell = entry->second;
  std::vector<NearbyEntity>& entities = cell.entities;
  const auto find_index = [&](const NearbyEntity* entity) {
    return entity == nullptr
               ? std::ssize(entities)
               : std::ranges::lower_bound(entities, get_sort_key(*entity), {}, get_sort_key) - entities.begin();
  };
  const std::ptrdiff_t previous_index = find_index(previous);
  const std::ptrdiff_t next_index = find_index(next);
  const auto first = entities.begin();
  if (previous == nullptr) {
    entities.insert(first + next_index, *next);
  } else if (next == nullptr) {
    entities.erase(first + previous_index);
  } else if (next_index <= previous_index) {
    std::move_backward(first + next_index, first + previous_index, first + previous_index + 1);
    first[next_index] = *next;
  } else {
    *std::move(first + previous_index + 1, first + next_index, first + previous_index) = *next;
  }
  cell.shifted_count = (std::exchange(cell.batch_number, batch_number_) == batch_number_ ? cell.shifted_count : 0) +
                       std::abs(next_index - previous_index);
  if (entities.empty() || cell.shifted_count > shift_factor_max * entities.size()) {
    cells_.erase(entry);
  }
}

}  // namespace twinrender
