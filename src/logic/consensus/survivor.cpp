#include "logic/consensus/survivor.h"

#include <algorithm>

#include "logic/consensus/membership.h"
#include "protocol/errors.h"
#include "protocol/wire.h"

namespace twinrender {

Survivor::Survivor(NodeId node_id, Disk& disk, std::function<DiskCompletion()> wait_for_completion)
    : node_id_(node_id), store_(disk), wait_for_completion_(std::move(wait_for_completion)) {
  store_.check_node_id(node_id);
}

bool Survivor::has_own_log() const {
  return get_log().get_last_index() != 0 &&
         get_log().get_last_position().term >= store_.get_incarnation().founding_term;
}

void Survivor::record_archive_defect() {
  store_.set_defect(LogDefect::empty);
  store_.try_persist_defect();
  wait_for_disk();
}

void Survivor::fence_log(const Fence& fence) {
  IncarnationFile incarnation = store_.get_incarnation();
  incarnation.successor_id = fence.successor_id;
  incarnation.fences.push_back(fence);
  store_.put_incarnation(incarnation);
  wait_for_disk();
}

void Survivor::found_incarnation(Term founding_term, Membership members, ClusterId configured_id) {
  std::ranges::sort(members, {}, &Member::id);
  IncarnationFile incarnation = store_.get_incarnation();
  const MemoryLog& log = store_.get_log();
  if (const std::optional<std::string> error = find_membership_error(members)) {
    throw InputError(fmt::format("invalid members: {}", *error));
  }
  if (incarnation.successor_id == 0 || founding_term <= store_.get_term() || log.get_last_index() == 0) {
    throw InputError(fmt::format("node {} needs a fenced log whose term={} is below founding_term={}", node_id_,
                                 store_.get_term(), founding_term));
  }
  const ClusterId predecessor_id = store_.get_identity().cluster_id;
  Bytes data = encode_message(FoundingEntry{std::move(members), predecessor_id});
  if (configured_id != 0 && configured_id != predecessor_id) {
    WireWriter{data}(configured_id);
  }
  store_.advance_term(founding_term);
  store_.put_entry(log.get_last_index() + 1, {founding_term, EntryKind::membership, data});
  // The next record stores that commit, so that the former voters need not confirm the change.
  store_.advance_commit_index(log.get_last_index());
  store_.put_entry(log.get_last_index() + 1, {founding_term, EntryKind::barrier});
  wait_for_disk();

  incarnation.replaced_ids.push_back(predecessor_id);
  incarnation.cluster_id = std::exchange(incarnation.successor_id, 0);
  incarnation.founding_term = founding_term;
  incarnation.fences.clear();
  store_.clear_defect();
  store_.put_incarnation(incarnation);
  wait_for_disk();
}

void Survivor::wait_for_disk() {
  while (store_.has_pending_operation()) {
    store_.handle_completion(wait_for_completion_());
  }
}

std::string format_archive_name(ClusterId successor_id) {
  return fmt::format("replaced-by-{:016x}", successor_id);
}

Disk& apply_recovery_result(Disk& disk, ClusterId configured_id) {
  const IncarnationFile incarnation = read_incarnation_file(disk).value_or(IncarnationFile{});
  if (incarnation.successor_id != 0) {
    check_recovered_id(incarnation.successor_id, configured_id);
    disk.archive_files(format_archive_name(configured_id), incarnation_file_name);
  } else if (incarnation.cluster_id != 0) {
    check_recovered_id(incarnation.cluster_id, configured_id);
  }
  return disk;
}

void check_recovered_id(ClusterId cluster_id, ClusterId configured_id) {
  if (cluster_id != configured_id) {
    throw InputError(fmt::format(
        "`recover` has given this node's cluster a new id, so the configuration needs cluster_id = \"{:016x}\" at its "
        "top. If that command was interrupted, or the configuration names a later id, run `recover` again",
        cluster_id));
  }
}

}  // namespace twinrender
