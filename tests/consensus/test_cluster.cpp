#include "consensus/test_cluster.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "logic/consensus/membership.h"
#include "protocol/errors.h"
#include "protocol/wire.h"
#include "simulator/forged_replies.h"

namespace twinrender {
namespace {

std::uint64_t extend_hash(std::uint64_t hash, std::uint64_t entry_number) {
  return hash * 0x9E3779B97F4A7C15 + entry_number;
}

}  // namespace

TestCluster::Node::Node(TestCluster& owner, NodeId node_id)
    : cluster(owner), disk([&owner] { return owner.now_; }, owner.random()) {
  const ClusterSettings& common = cluster.settings_;
  settings = {.node_id = node_id,
              .should_bootstrap = true,
              .snapshot_interval_entry_count = common.snapshot_interval_entry_count,
              .position_record = &record,
              .read_wall_clock_offset = [this] { return wall_clock_offset; },
              .disabled_rule = common.disabled_rule};
  for (NodeId id = 1; id <= common.voter_count + common.learner_count; ++id) {
    settings.seed_members.push_back(make_member(id, id <= common.voter_count));
  }
}

void TestCluster::Node::call_consensus(ConsensusCall call) {
  const auto shared_call = std::make_shared<const ConsensusCall>(std::move(call));
  if (cluster.settings_.records_calls) {
    process.calls.emplace_back(read_clock(), shared_call);
  }
  (*shared_call)(*consensus, read_clock());
}

void TestCluster::Node::send_to_peer(const Member& peer, Bytes message) {
  if (is_replaying) {
    return;
  }
  const NetworkConditions& conditions = cluster.network;
  const auto draw = [&](int percent) { return static_cast<int>(cluster.random() % 100) < percent; };
  if (observe_message) {
    observe_message(message);
  }
  cluster.sent_byte_count_ += message.size();
  sent_byte_count += message.size();
  egress_idle_time = std::max(egress_idle_time, cluster.now_) + conditions.time_per_byte * std::ssize(message);
  Node& receiver = cluster.get_node(peer.id);
  if (peer.address != make_member(peer.id, true).address || !receiver.consensus ||
      conditions.blocked_links.contains({settings.node_id, peer.id}) ||
      draw(std::max(conditions.loss_percent, receiver.ingress.fault_percent))) {
    if (cluster.settings_.planted_bug == ConsensusBug::acknowledge_before_commit) {
      if (std::optional<Bytes> reply = forge_append_reply(message, receiver.read_clock())) {
        inbox.emplace(cluster.now_ + conditions.delay_min, std::pair(peer.id, std::move(*reply)));
      }
    }
    return;
  }
  for (int count = draw(std::max(conditions.duplicate_percent, receiver.ingress.fault_percent)) ? 2 : 1; count > 0;
       --count) {
    TimePoint time = egress_idle_time + conditions.delay_min +
                     Duration(cluster.random() % ((conditions.delay_max - conditions.delay_min).count() + 1));
    if (const auto added = conditions.added_delays.find({settings.node_id, peer.id});
        added != conditions.added_delays.end()) {
      time += added->second;
    }
    if (!conditions.can_reorder) {
      time = last_arrival_times[peer.id] = std::max(time, last_arrival_times[peer.id]);
    }
    if (const IngressConditions& link = receiver.ingress; link.time_per_byte != Duration{}) {
      receiver.ingress_idle_time =
          std::max(receiver.ingress_idle_time, time) + link.time_per_byte * std::ssize(message);
      time = receiver.ingress_idle_time + link.delay;
    }
    receiver.inbox.emplace(time, std::pair(settings.node_id, message));
  }
}

void TestCluster::Node::apply_entry(TimePoint now, ByteView entry) {
  if (has_foreign_data) {
    return;
  }
  const std::uint64_t entry_number = decode_message<std::uint64_t>(entry).value();
  state_hash = extend_hash(state_hash, entry_number);
  if (applied_count == cluster.history_.size()) {
    cluster.history_.push_back({state_hash, entry_number});
    cluster.acknowledged_position = consensus ? consensus->get_applied_position() : cluster.acknowledged_position;
  }
  const HistoryItem& expected = cluster.history_.at(applied_count++);
  if (expected.state_hash != state_hash || entry.size() != cluster.settings_.entry_size) {
    throw SafetyViolation(fmt::format("node {} applied entry {} as number {}, where another node applied entry {}",
                                      settings.node_id, entry_number, applied_count, expected.entry_number));
  }
  if (applied_count == halt_count) {
    consensus->halt(now);
  }
}

bool TestCluster::Node::append_snapshot_part(Bytes& output) {
  if (is_snapshot_held) {
    return false;
  }
  if (remaining_part_count == 0) {
    const std::size_t size = output.size() + cluster.settings_.snapshot_size;
    WireWriter{output}(std::array{applied_count, state_hash});
    output.resize(size);
    remaining_part_count = 1 + state_hash % 8;
  }
  return --remaining_part_count == 0;
}

void TestCluster::Node::restore_snapshot(ByteView snapshot) {
  if (has_foreign_data) {
    return;
  }
  const auto [count, hash] = decode_message<std::array<std::uint64_t, 2>>(snapshot).value();
  if (count < applied_count || snapshot.size() != cluster.settings_.snapshot_size) {
    throw SafetyViolation(fmt::format("node {} went back from {} to {}", settings.node_id, applied_count, count));
  }
  applied_count = count;
  state_hash = hash;
  remaining_part_count = 0;
  ++restored_snapshot_count;
}

std::uint64_t TestCluster::Node::compute_replay_hash(ByteView snapshot, std::span<const ByteView> entries) const {
  std::uint64_t hash = snapshot.empty() ? 0 : decode_message<std::array<std::uint64_t, 2>>(snapshot).value()[1];
  for (const ByteView entry : entries) {
    hash = extend_hash(hash, decode_message<std::uint64_t>(entry).value());
  }
  return hash;
}

TestCluster::TestCluster(const ClusterSettings& settings) : random(settings.seed), settings_(settings) {
  for (NodeId id = 1; id <= settings.voter_count + settings.learner_count; ++id) {
    start_node(id);
  }
}

Member TestCluster::make_member(NodeId id, bool is_voter) {
  return {id, fmt::format("logic-{}:1", id), is_voter};
}

TestCluster::Node& TestCluster::get_node(NodeId id) {
  return nodes_.try_emplace(id, *this, id).first->second;
}

std::vector<NodeId> TestCluster::get_node_ids() const {
  const auto ids = std::views::keys(nodes_);
  return {ids.begin(), ids.end()};
}

void TestCluster::start_node(NodeId id) {
  stop_node(id);
  Node& node = get_node(id);
  node.applied_count = node.state_hash = node.remaining_part_count = 0;
  node.history_size_at_start = history_.size();
  node.settings.random_seed = random();
  if (settings_.records_calls) {
    node.process = {node.settings, node.disk.get_files(), node.read_clock()};
  }
  node.consensus = std::make_unique<Consensus>(node.read_clock(), node.settings, node.disk, node, node);
}

void TestCluster::stop_node(NodeId id) {
  Node& node = get_node(id);
  node.consensus.reset();
  node.disk.cut_power();
  if (!settings_.keeps_records) {
    node.record.reboot_machine();
  }
  node.resume_time = distant_past;
}

void TestCluster::restart_with_files(NodeId id, SimulatedDisk::Files files) {
  get_node(id).has_foreign_data = false;
  get_node(id).disk.restore_files(std::move(files));
  start_node(id);
}

void TestCluster::restart_with_foreign_files(NodeId id, SimulatedDisk::Files files) {
  get_node(id).has_foreign_data = true;
  get_node(id).disk.restore_files(std::move(files));
  start_node(id);
}

void TestCluster::restart_all_nodes() {
  for (const NodeId id : get_node_ids()) {
    start_node(id);
  }
}

MemorySnapshot TestCluster::take_memory_snapshot(NodeId id) {
  const Node& node = get_node(id);
  check_invariant(settings_.records_calls && node.consensus, "node {} has no recorded process", id);
  return {node.process, node.disk, now_, node.lost_time};
}

void TestCluster::restore_memory_snapshot(const MemorySnapshot& snapshot, Duration lost_time) {
  const ProcessHistory& process = snapshot.process;
  stop_node(process.settings.node_id);
  Node& node = get_node(process.settings.node_id);
  node.applied_count = node.state_hash = node.remaining_part_count = node.history_size_at_start = 0;
  node.disk.restore_files(process.start_files);
  node.is_replaying = true;
  node.consensus = std::make_unique<Consensus>(process.start_time, process.settings, node.disk, node, node);
  for (const auto& [time, call] : process.calls) {
    (*call)(*node.consensus, time);
  }
  node.is_replaying = false;
  node.process = process;
  node.disk = snapshot.disk;
  node.lost_time = snapshot.lost_time + std::min(lost_time, now_ - snapshot.time);
}

void TestCluster::assume_history(std::uint64_t entry_count) {
  for (std::uint64_t hash = 0; submitted_count_ < entry_count;) {
    hash = extend_hash(hash, ++submitted_count_);
    history_.push_back({hash, submitted_count_});
  }
}

void TestCluster::isolate_node(NodeId id) {
  for (const NodeId other_id : get_node_ids()) {
    network.blocked_links.insert({{id, other_id}, {other_id, id}});
  }
}

void TestCluster::connect_only(const std::vector<NodeId>& ids) {
  network.blocked_links.clear();
  for (const NodeId id : get_node_ids()) {
    if (std::ranges::count(ids, id) == 0) {
      isolate_node(id);
    }
  }
}

void TestCluster::run_for(Duration duration) {
  (void)run_until([] { return false; }, duration);
}

bool TestCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  constexpr int simultaneous_event_count_max = 100'000;
  const TimePoint end_time = now_ + timeout;
  for (int simultaneous_event_count = 0; !condition();) {
    const TimePoint previous_time = now_;
    if (now_ >= end_time) {
      return false;
    }
    run_next_event(end_time);
    simultaneous_event_count = now_ == previous_time ? simultaneous_event_count + 1 : 0;
    if (simultaneous_event_count > simultaneous_event_count_max) {
      throw std::logic_error("a node's deadline does not advance");
    }
  }
  return true;
}

bool TestCluster::wait_for_progress(const std::vector<NodeId>& ids, Duration timeout) {
  const std::uint64_t earlier_count = submitted_count_;
  const auto has_progressed = [&](NodeId id) {
    const std::uint64_t count = get_node(id).applied_count;
    return count > 0 && history_[count - 1].entry_number > earlier_count && is_caught_up(id);
  };
  return run_until([&] { return std::ranges::all_of(ids, has_progressed); }, timeout);
}

bool TestCluster::add_member(const Member& member, Duration timeout) {
  return repeat_on_leader(
      [&](Consensus& leader) {
        (void)leader.add_member(get_node(get_leader_id()).read_clock(), member);
        return std::ranges::count(leader.get_members(), member) == 1;
      },
      timeout);
}

bool TestCluster::remove_member(NodeId id, Duration timeout) {
  return repeat_on_leader(
      [&](Consensus& leader) {
        (void)leader.remove_member(get_node(get_leader_id()).read_clock(), id);
        return find_member(leader.get_members(), id) == nullptr;
      },
      timeout);
}

bool TestCluster::repeat_on_leader(const std::function<bool(Consensus&)>& request, Duration timeout) {
  for (const TimePoint end_time = now_ + timeout; now_ < end_time; run_for(20ms)) {
    if (const NodeId leader_id = get_leader_id(); leader_id != 0 && request(*get_node(leader_id).consensus)) {
      return true;
    }
  }
  return false;
}

NodeId TestCluster::get_leader_id() const {
  ConsensusStatus best;
  for (const auto& [id, node] : nodes_) {
    if (node.consensus && node.resume_time <= now_) {
      const ConsensusStatus status = node.consensus->get_status();
      best = status.is_ready_leader && status.term > best.term ? status : best;
    }
  }
  return best.leader_id;
}

bool TestCluster::is_caught_up(NodeId id) const {
  const Node& node = nodes_.at(id);
  return node.consensus && node.consensus->get_status().is_caught_up;
}

std::string TestCluster::describe_nodes() const {
  std::string text;
  for (const auto& [id, node] : nodes_) {
    if (node.consensus) {
      const ConsensusStatus status = node.consensus->get_status();
      text += fmt::format("node {}: term={} leader={} caught_up={} applied={} last={} members={} awaited={}\n", id,
                          status.term, status.leader_id, status.is_caught_up, status.applied_index, status.last_index,
                          node.consensus->get_members().size(), node.consensus->get_awaited_voter_ids().size());
    }
  }
  return text;
}

TimePoint TestCluster::get_next_event_time(const Node& node) {
  if (!node.consensus) {
    return never;
  }
  const TimePoint arrival_time = node.inbox.empty() ? never : node.inbox.begin()->first;
  const TimePoint deadline = node.consensus->get_deadline();
  return std::max(node.resume_time, std::min({deadline == never ? never : deadline + node.lost_time,
                                              node.disk.get_deadline(), arrival_time}));
}

void TestCluster::run_next_event(TimePoint end_time) {
  TimePoint time = std::min(end_time, next_tick_time_);
  Node* next_node = nullptr;
  for (auto& [id, node] : nodes_) {
    if (const TimePoint event_time = get_next_event_time(node); event_time < time) {
      time = event_time;
      next_node = &node;
    }
  }
  now_ = std::max(now_, time);
  if (next_node != nullptr) {
    run_node_event(*next_node);
  } else if (now_ >= next_tick_time_) {
    next_tick_time_ += tick_period;
    submit_entries();
  }
}

/// After a pause the timer comes before the waiting messages, which is the worse order.
void TestCluster::run_node_event(Node& node) {
  try {
    if (node.consensus->get_deadline() <= node.read_clock()) {
      node.call_consensus(&Consensus::handle_timeout);
    } else if (const std::optional<DiskCompletion> completion = node.disk.take_completion()) {
      node.call_consensus([completion = *completion](Consensus& consensus, TimePoint now) {
        consensus.handle_disk_completion(now, completion);
      });
    } else {
      node.call_consensus(
          [received = std::move(node.inbox.extract(node.inbox.begin()).mapped())](Consensus& consensus, TimePoint now) {
            consensus.handle_message(now, received.first, received.second);
          });
    }
  } catch (const DiskError& error) {
    node.disk_error = error.what();
    stop_node(node.settings.node_id);
    return;
  } catch (const InputError& error) {
    if (!node.has_foreign_data) {
      throw;
    }
    node.refusal = error.what();
    stop_node(node.settings.node_id);
    return;
  }
  // The planted bug must be caught by its consequences.
  if (settings_.planted_bug == ConsensusBug::none && settings_.disabled_rule == SafetyRule::none &&
      node.applied_count < node.history_size_at_start && is_caught_up(node.settings.node_id)) {
    throw SafetyViolation(fmt::format("node {} reports that it is caught up at {} of {} entries", node.settings.node_id,
                                      node.applied_count, node.history_size_at_start));
  }
}

void TestCluster::submit_entries() {
  for (auto& [id, node] : nodes_) {
    if (submits_entries && node.consensus && node.resume_time <= now_ && node.consensus->get_status().is_ready_leader) {
      Bytes entry = encode_message(++submitted_count_);
      entry.resize(settings_.entry_size);
      node.call_consensus(
          [entry = std::move(entry)](Consensus& consensus, TimePoint now) { consensus.submit_entry(now, entry); });
    }
  }
}

}  // namespace twinrender
