#include "logic/consensus/raft_core.h"

#include <utility>

#include "logic/consensus/membership.h"
#include "protocol/errors.h"
#include "protocol/wire.h"

// raft.h declares types inside its static assertions, which C++ forbids.
#pragma GCC diagnostic push
#ifdef __clang__
#pragma GCC diagnostic ignored "-Wkeyword-macro"
#endif
#define static_assert(...) static_assert(true)
extern "C" {
#include <raft.h>
}
#undef static_assert
#pragma GCC diagnostic pop

namespace twinrender {
namespace {

using std::chrono::milliseconds;

constexpr unsigned quorum_timeout_ms = std::chrono::duration_cast<milliseconds>(RaftCore::quorum_timeout).count();
/// Below one tick, so that every new entry also goes to the peers that the library is still probing.
constexpr unsigned probe_interval_ms = 10;
constexpr unsigned copy_timeout_ms = 200;
/// A peer has at most one window of entries in flight, so it stores one window per sync. With the library's 32 entries,
/// a voter on a slow disk would never catch up, although the quorum may need it.
constexpr std::size_t window_size = std::size_t{256} << 10U;
constexpr std::size_t window_entry_count_min = 32;
constexpr std::size_t window_entry_count_max = 512;
/// Vote messages of this version distinguish pre-votes.
constexpr unsigned char message_version = 2;

void check_result(int result, std::string_view operation) {
  check_invariant(result == 0, "libraft failed in {}: {}", operation, result == 0 ? "" : raft_strerror(result));
}

/// The library requires a distinct address for each member and never interprets it, so the id serves as one.
raft_configuration make_configuration(const Membership& members) {
  raft_configuration configuration;
  raft_configuration_init(&configuration);
  for (const Member& member : members) {
    check_result(raft_configuration_add(&configuration, member.id, std::to_string(member.id).c_str(),
                                        member.is_voter ? RAFT_VOTER : RAFT_STANDBY),
                 "raft_configuration_add");
  }
  return configuration;
}

/// The library takes ownership of the configuration.
raft_snapshot_metadata make_snapshot_metadata(const MemoryLog& log) {
  const LogPosition position = log.get_snapshot_position();
  const IndexedMembership& membership = log.get_membership_at(position.index);
  return {position.index, position.term, make_configuration(membership.members), membership.index};
}

/// Entries in the library's form. It frees the batch pointer of received entries that it does not store, so that
/// pointer must be its own allocation.
class LibraryEntries {
 public:
  explicit LibraryEntries(std::span<const EntryView> entries) {
    for (const EntryView& entry : entries) {
      raft_entry& converted = entries_.emplace_back(raft_entry{entry.term, RAFT_COMMAND});
      if (entry.kind == EntryKind::membership) {
        raft_configuration configuration = make_configuration(decode_message<Membership>(entry.data).value());
        converted.type = RAFT_CHANGE;
        check_result(raft_configuration_encode(&configuration, &converted.buf), "raft_configuration_encode");
        raft_configuration_close(&configuration);
      }
    }
  }
  LibraryEntries(const LibraryEntries&) = delete;
  LibraryEntries& operator=(const LibraryEntries&) = delete;
  ~LibraryEntries() {
    for (const raft_entry& entry : entries_) {
      if (entry.buf.base != nullptr) {
        raft_free(entry.buf.base);
      }
    }
  }

  [[nodiscard]] raft_entry* get_data() { return entries_.data(); }
  [[nodiscard]] unsigned get_count() const { return entries_.size(); }

  /// Call it for entries that step() receives or submits. Either the library or step() frees the allocation.
  void allocate_batch() {
    void* batch = entries_.empty() ? nullptr : raft_malloc(1);
    for (raft_entry& entry : entries_) {
      entry.batch = batch;
    }
  }

 private:
  std::vector<raft_entry> entries_;
};

}  // namespace

void RaftCore::Closer::operator()(raft* core) const {
  raft_close(core, nullptr);
  delete core;
}

RaftCore::RaftCore(TimePoint now, NodeId node_id, std::uint32_t random_seed, LogStore& store)
    : store_(store), start_time_(now), random_seed_(random_seed) {
  auto core = std::make_unique<raft>();
  check_result(raft_init(core.get(), nullptr, nullptr, node_id, ""), "raft_init");
  raft_.reset(core.release());
  // With a tracer, even a silent one, the library formats diagnostics into static buffers that all threads share.
  raft_->tracer = nullptr;
  raft_set_pre_vote(raft_.get(), true);
  raft_set_election_timeout(raft_.get(), quorum_timeout_ms);
  raft_set_heartbeat_timeout(raft_.get(), probe_interval_ms);
  raft_set_install_snapshot_timeout(raft_.get(), copy_timeout_ms);

  const MemoryLog& log = store.get_log();
  const LogIndex snapshot_index = log.get_snapshot_position().index;
  std::vector<EntryView> views;
  for (LogIndex index = snapshot_index + 1; index <= log.get_last_index(); ++index) {
    views.push_back(log.get_entry(index));
  }
  LibraryEntries entries(views);
  raft_snapshot_metadata metadata = make_snapshot_metadata(log);
  raft_event event{.type = RAFT_START};
  event.start = {.term = store.get_term(),
                 .voted_for = store.get_term() == 0 ? 0 : node_id,
                 .metadata = snapshot_index == 0 ? nullptr : &metadata,
                 .start_index = snapshot_index + 1,
                 .entries = entries.get_data(),
                 .n_entries = entries.get_count()};
  step(now, event);
}

RaftCore::~RaftCore() = default;

void RaftCore::receive_message(TimePoint now, NodeId sender_id, Term term, const AppendRequest& request) {
  const EntryBatch& batch = request.batch;
  if (!batch.entries.empty() && batch.entries.front().kind == EntryKind::membership &&
      store_.get_log().has_position(batch.previous)) {
    // The library rolls a membership back to the last one reported as committed, which must be its predecessor.
    report_membership(now, store_.get_log().get_membership_at(batch.previous.index));
  }
  LibraryEntries entries(batch.entries);
  entries.allocate_batch();
  raft_message message{.type = RAFT_APPEND_ENTRIES};
  message.append_entries = {.term = term,
                            .prev_log_index = batch.previous.index,
                            .prev_log_term = batch.previous.term,
                            .leader_commit = request.commit_index,
                            .entries = entries.get_data(),
                            .n_entries = entries.get_count()};
  receive(now, sender_id, message, batch);
}

void RaftCore::receive_message(TimePoint now, NodeId sender_id, Term term, const AppendReply& reply) {
  raft_message message{.type = RAFT_APPEND_ENTRIES_RESULT};
  message.append_entries_result = {message_version, term, reply.rejected_index, reply.last_index};
  receive(now, sender_id, message);
}

void RaftCore::receive_message(TimePoint now, NodeId sender_id, Term term, const VoteRequest& request) {
  raft_message message{.type = RAFT_REQUEST_VOTE};
  message.request_vote = {.version = message_version,
                          .term = term,
                          .candidate_id = sender_id,
                          .last_log_index = request.last_position.index,
                          .last_log_term = request.last_position.term,
                          .disrupt_leader = true,
                          .pre_vote = request.is_pre_vote};
  const MemoryLog& log = store_.get_log();
  const Membership& committed_members = log.get_membership_at(log.get_commit_index()).members;
  if (has_voter(log.get_latest_members(), raft_->id) || !has_voter(committed_members, raft_->id)) {
    receive(now, sender_id, message);
    return;
  }
  // The library grants no vote once the log holds this node's removal, but the node counts until that commits.
  raft_configuration latest = std::exchange(raft_->configuration, make_configuration(committed_members));
  receive(now, sender_id, message);
  std::swap(raft_->configuration, latest);
  raft_configuration_close(&latest);
}

void RaftCore::receive_message(TimePoint now, NodeId sender_id, Term term, const VoteReply& reply) {
  // The library reads its candidate state in every role.
  if (get_role() == Role::candidate) {
    if (reply.is_granted && !reply.is_pre_vote && term == store_.get_term()) {
      // The pre-vote of a retry has not left the term, so its late votes still count.
      raft_->candidate_state.in_pre_vote = false;
    }
    raft_message message{.type = RAFT_REQUEST_VOTE_RESULT};
    message.request_vote_result = {message_version, term, reply.is_granted, reply.is_pre_vote};
    receive(now, sender_id, message);
  }
}

void RaftCore::receive_message(TimePoint now, NodeId sender_id, Term term, const TransferRequest& request) {
  raft_message message{.type = RAFT_TIMEOUT_NOW};
  message.timeout_now = {0, term, request.last_position.index, request.last_position.term};
  receive(now, sender_id, message);
}

/// The library has no such event, but adopts the term of a candidate whose empty log it refuses.
void RaftCore::advance_term(TimePoint now, Term term) {
  std::vector<Output> outputs = take_outputs();
  receive_message(now, raft_->id, term, VoteRequest{});
  outputs_ = std::move(outputs);
}

void RaftCore::start_election(TimePoint now) {
  if (get_role() == Role::candidate) {
    // The library would retry without a pre-vote. The rejoin gate relies on a quorum having stored the previous term.
    raft_->candidate_state.disrupt_leader = false;
    raft_->candidate_state.in_pre_vote = true;
  }
  // The caller owns the election timer. The library's own becomes 1 or 2 ms, which has always elapsed.
  raft_set_election_timeout(raft_.get(), 1);
  step(now, {.type = RAFT_TIMEOUT});
  raft_set_election_timeout(raft_.get(), quorum_timeout_ms);
}

void RaftCore::send_heartbeats(TimePoint now, bool should_check_quorum) {
  raft_set_election_timeout(raft_.get(), should_check_quorum ? quorum_timeout_ms : std::numeric_limits<int>::max());
  step(now, {.type = RAFT_TIMEOUT});
  raft_set_election_timeout(raft_.get(), quorum_timeout_ms);
}

void RaftCore::submit_entry(TimePoint now, EntryKind kind, ByteView data) {
  const EntryView entry{store_.get_term(), kind, data};
  LibraryEntries entries({&entry, 1});
  entries.allocate_batch();
  raft_event event{.type = RAFT_SUBMIT};
  event.submit = {entries.get_data(), entries.get_count()};
  step(now, event, store_.get_log().get_last_index() + 1, {&entry, 1});
}

void RaftCore::submit_barrier(TimePoint now) {
  submit_entry(now, EntryKind::barrier, encode_barrier(now));
}

/// The time distinguishes two continuations of one memory snapshot.
Bytes RaftCore::encode_barrier(TimePoint now) const {
  const std::uint32_t tag = std::max(random_seed_ ^ static_cast<std::uint32_t>(now.time_since_epoch().count()), 1U);
  return encode_message(Barrier{tag, raft_->id, store_.get_log().get_last_hash()});
}

void RaftCore::report_store_progress(TimePoint now) {
  if (store_.get_durable_index() > raft_->last_stored) {
    raft_event event{.type = RAFT_PERSISTED_ENTRIES};
    event.persisted_entries = {store_.get_durable_index()};
    step(now, event);
  }
  report_membership(now, store_.get_log().get_membership_at(store_.get_log().get_commit_index()));
}

void RaftCore::report_snapshot(TimePoint now) {
  const MemoryLog& log = store_.get_log();
  raft_event event{.type = RAFT_SNAPSHOT};
  event.snapshot = {make_snapshot_metadata(log),
                    static_cast<unsigned>(log.get_snapshot_position().index - log.get_base_index())};
  step(now, event);
}

std::vector<RaftCore::Output> RaftCore::take_outputs() {
  return std::exchange(outputs_, {});
}

RaftCore::Role RaftCore::get_role() const {
  if (raft_->state == RAFT_LEADER) {
    return Role::leader;
  }
  return raft_->state == RAFT_CANDIDATE ? Role::candidate : Role::follower;
}

LogIndex RaftCore::get_match_index(NodeId peer_id) const {
  raft_index index = 0;
  raft_match_index(raft_.get(), peer_id, &index);
  return index;
}

void RaftCore::step(TimePoint now, raft_event event, LogIndex first_index, std::span<const EntryView> data) {
  event.time = std::chrono::floor<milliseconds>(now - start_time_).count();
  raft_set_max_inflight_entries(raft_.get(), std::clamp(window_size / (store_.get_log().get_mean_entry_size() + 1),
                                                        window_entry_count_min, window_entry_count_max));
  raft_update update{};
  check_result(raft_step(raft_.get(), &event, &update), "raft_step");
  store_.advance_term(raft_current_term(raft_.get()));
  if (get_role() == Role::leader) {
    // The first entry is committed by definition. The library's majority commits no other.
    raft_->commit_index = std::max<LogIndex>(store_.get_log().get_commit_index(), 1);
  }
  if ((update.flags & (RAFT_UPDATE_ENTRIES)) != 0) {
    raft_free(update.entries.batch->batch);
    for (LogIndex index = update.entries.index; index < update.entries.index + update.entries.n; ++index) {
      // The entry's record stores the commit index that came with it.
      store_.advance_commit_index(std::min<LogIndex>(raft_commit_index(raft_.get()), index - 1));
      // The only entry that the library makes itself is a new leader's barrier.
      store_.put_entry(index, data.empty() ? EntryView{store_.get_term(), EntryKind::barrier, encode_barrier(now)}
                                           : data[index - first_index]);
    }
  }
  store_.advance_commit_index(raft_commit_index(raft_.get()));
  for (const raft_message& message : std::span(update.messages.batch, update.messages.n)) {
    queue_output(message);
  }
}

void RaftCore::receive(TimePoint now, NodeId sender_id, raft_message message, const EntryBatch& batch) {
  message.server_id = sender_id;
  message.server_address = "";
  raft_event event{.type = RAFT_RECEIVE};
  event.receive = {&message};
  step(now, event, batch.previous.index + 1, batch.entries);
}

void RaftCore::report_membership(TimePoint now, const IndexedMembership& membership) {
  if (membership.index != 0 && membership.index == raft_->configuration_uncommitted_index) {
    raft_event event{.type = RAFT_CONFIGURATION};
    event.configuration = {membership.index, make_configuration(membership.members)};
    step(now, event);
  }
}

void RaftCore::queue_output(const raft_message& message) {
  const NodeId peer_id = message.server_id;
  if (message.type == RAFT_APPEND_ENTRIES) {
    const raft_append_entries& request = message.append_entries;
    outputs_.push_back(
        {peer_id, request.term, Replication{request.prev_log_index, request.prev_log_index + request.n_entries}});
  } else if (message.type == RAFT_INSTALL_SNAPSHOT) {
    const raft_install_snapshot& request = message.install_snapshot;
    outputs_.push_back({peer_id, request.term, Replication{request.last_index, request.last_index, true}});
  } else if (message.type == RAFT_APPEND_ENTRIES_RESULT) {
    const raft_append_entries_result& reply = message.append_entries_result;
    outputs_.push_back({peer_id, reply.term, AppendReply{reply.rejected, reply.last_log_index}});
  } else if (message.type == RAFT_REQUEST_VOTE) {
    const raft_request_vote& request = message.request_vote;
    const LogPosition position{request.last_log_term, request.last_log_index};
    outputs_.push_back({peer_id, request.term, VoteRequest{0, position, request.pre_vote, request.disrupt_leader}});
  } else if (message.type == RAFT_REQUEST_VOTE_RESULT) {
    const raft_request_vote_result& reply = message.request_vote_result;
    outputs_.push_back({peer_id, reply.term, VoteReply{0, reply.pre_vote, reply.vote_granted}});
  }
}

}  // namespace twinrender
