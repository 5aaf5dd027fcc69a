# `find_nearest` beyond the view range read the whole world

- **Found by** a model that tested the game interfaces independently.
- **Symptom.** With 2 million entities, one player's taps delayed another's by up to 666 ms, and caused elections.
- **Cause.** `EntityStore::collect_candidates` took every record for a range above the view range.
- **Fix.** It visits rings of cells until they cover the range, or the distance within which `count_max` entities were
  found. In a sparse world it still reads every entity, once that is cheaper than more cells. The result is unchanged,
  so old logs replay to the same hashes.
- **Test.** `logic.EntityStore.find_nearest_beyond_the_view_range_examines_only_nearby_entities`.
- **Cost.** A query with a huge range, far from every entity, still takes time linear in the world's size, and now
  also looks up one cell per entity.
