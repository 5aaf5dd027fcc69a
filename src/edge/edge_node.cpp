#include "edge/edge_node.h"

#include "edge/profile_check.h"
#include "edge/site_update.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

/// Covers the longest presentation delay of a client.
constexpr std::size_t retained_version_count = 24;
/// A longer report is a pause of the process, not work.
constexpr Duration busy_time_max = 100ms;
/// Frames are rendered in batches, so the busy share of a few ticks or less says nothing about the load.
constexpr Duration utilization_interval_min = 100ms;

}  // namespace

EdgeNode::EdgeNode(TimePoint now, EdgeSettings settings, const Game& game,
                   std::span<DatagramSender* const> datagram_senders, MessageSender& feed_sender, RandomSource& random)
    : settings_(std::move(settings)),
      boot_id_(random.draw<std::uint64_t>() | 1U),
      feed_(
          {boot_id_, settings_.feed_node_count, settings_.preferred_feed_index, settings_.defect == hidden_state_defect,
           settings_.feed_node_ids, settings_.logic_nodes, settings_.cluster_id, settings_.site.position},
          game.get_profile(), feed_sender),
      registrar_(settings_.site, boot_id_,
                 {game.get_profile().content_version_min, game.get_profile().content_version_max},
                 settings_.is_ephemeral, ClientRequirements::create(game.get_profile(), settings_.codec_name)),
      stalls_(settings_.site.position, boot_id_, settings_.poll_interval),
      lag_monitor_(feed_, view_),
      table_(feed_, settings_.worker_count),
      renderer_pool_(game.get_profile().has_inline_renderers
                         ? nullptr
                         : std::make_unique<RendererPool>(settings_, game, exchange_.renderer_failures)),
      site_admission_({settings_, game.get_profile(), boot_id_, feed_, view_, lag_monitor_, table_, workers_, random,
                       renderer_pool_.get()}),
      handshake_server_(settings_.token_keys, site_admission_, *datagram_senders.front(), random),
      maintenance_time_(now),
      load_sample_time_(now) {
  check_profile_ranges(game.get_profile());
  check_invariant(datagram_senders.size() == settings_.worker_count && datagram_senders.size() <= worker_count_max,
                  "sender_count={} must equal worker_count={} and be at most {}", datagram_senders.size(),
                  settings_.worker_count, worker_count_max);
  for (DatagramSender* sender : datagram_senders) {
    workers_.add_worker(std::make_unique<RenderWorker>(settings_, game, handshake_server_.get_cookie_secret(), *sender,
                                                       exchange_, *host_));
  }
  if (!renderer_pool_) {
    // Rejects invalid renderer settings at start-up instead of at the first admission.
    std::ignore = game.create_renderer(settings_.get_renderer_settings());
  }
}

void EdgeNode::poll(TimePoint now, std::int64_t now_unix_s) {
  handshake_server_.set_wall_clock(now_unix_s);
  // In an outage of the logic tier, the probes of all clients stall every server.
  if (const Duration length = load_sampler_.record_poll(now);
      length > Duration{} && lag_monitor_.is_current(now - length)) {
    site_admission_.record_stall({now, length, host_->read_cpu_time()});
  }
  // Pacing ends a quota's pauses, and leaves no CPU time for the frames that added lead requests.
  if (cpu_pacer_.count_allowed_frames(now, *host_) == std::numeric_limits<std::size_t>::max()) {
    stalls_.record_poll(now, exchange_.worker_delay.take_value());
  }
  for (const Command& command : exchange_.commands.take_all()) {
    feed_.submit_command(command);
  }
  for (const RenewCommand& renewal : handshake_server_.take_renewals()) {
    feed_.submit_command(renewal);
  }
  const bool has_new_state = apply_feed_output(now, feed_.take_output());
  if (has_new_state) {
    if (now - table_.get_state_time() > get_tick_duration(prediction_tick_count_max)) {
      view_.outage_end_time = now;
    }
    handshake_server_.set_history_id(view_.versions.back()->get_history_id());
    table_.handle_new_state(now, view_);
    handshake_server_.get_session_closer().submit_commands(now, feed_, boot_id_, view_.get_state_tick());
  }
  const bool is_maintenance_due = now - maintenance_time_ >= edge_maintenance_interval;
  if (renderer_pool_ && (is_maintenance_due || renderer_pool_->has_requests())) {
    renderer_pool_->update(now, site_admission_.get_pool_limits(), *host_);
  }
  if (renderer_pool_) {
    renderer_pool_->regulate_backlog(now);
  }
  if (is_maintenance_due) {
    run_maintenance(now);
  }
  feed_.poll(now);
  if (has_new_state || is_maintenance_due) {
    for (SessionEvent& freeze : handshake_server_.get_restore_freezes().take_ended_freezes(now, table_)) {
      const SessionView* session = view_.find_session(freeze.session_id);
      freeze.account_id = session != nullptr ? session->account_id : 0;
      exchange_.received_reports.push({{std::move(freeze)}});
    }
    view_.clock = feed_.get_clock();
    view_.feed_delay = feed_.get_typical_delay();
    view_.pause_ms = to_saturated_ms(stalls_.get_pause_length());
    view_.instance_count = static_cast<std::uint32_t>(table_.get_size());
    site_admission_.fill_view(now, view_);
    exchange_.publish_view(view_);
  }
}

bool EdgeNode::apply_feed_output(TimePoint now, FeedOutput output) {
  std::vector<WorldVersionPointer>& versions = view_.versions;
  std::ranges::move(output.versions, std::back_inserter(versions));
  versions.erase(versions.begin(), versions.end() - std::min(versions.size(), retained_version_count));
  for (const AttachRejection& rejection : output.rejections) {
    table_.handle_rejection(rejection);
    handshake_server_.get_session_closer().handle_rejection(rejection);
  }
  if (output.site_lease) {
    registrar_.handle_lease(*output.site_lease, output.site_lease_tick);
    view_.is_site_owner = !registrar_.is_displaced();
    view_.commit_tick_count = registrar_.get_commit_tick_count();
  }
  const bool have_stalls_changed = output.stall_digest && stalls_.handle_digest(now, *output.stall_digest);
  pending_sites_ = output.sites ? output.sites : pending_sites_;
  const bool have_sites_changed = (output.sites || output.site_lease) && try_accept_pending_sites();
  const bool is_state_corrected = output.corrected_tick > corrected_tick_;
  corrected_tick_ = std::max(corrected_tick_, output.corrected_tick);
  if (sites_ && (have_sites_changed || have_stalls_changed || is_state_corrected)) {
    view_.stalls = stalls_.get_stalls();
    view_.site_update = std::make_shared<EncodedSiteUpdate>(
        encode_site_update(settings_.site.position, *sites_, view_.stalls, stalls_.get_hotspots(), corrected_tick_));
  }
  return !output.versions.empty();
}

bool EdgeNode::try_accept_pending_sites() {
  const bool is_unlisted =
      registrar_.is_displaced() || registrar_.get_registration().ownership == SiteOwnership::removed;
  if (!pending_sites_ || (!is_unlisted && std::ranges::count(*pending_sites_, settings_.site) == 0)) {
    return false;
  }
  sites_ = std::exchange(pending_sites_, nullptr);
  handshake_server_.set_sites(sites_);
  return true;
}

void EdgeNode::run_maintenance(TimePoint now) {
  for (const DetachCommand& detach : exchange_.cancelled_twins.take_all()) {
    table_.detach_remote_instance(now, detach);
  }
  for (const auto& [session_id, freeze] : exchange_.network_freezes.take_all()) {
    freeze_quorum_.record_freeze(now, session_id, freeze);
  }
  LoadSample sample = load_sampler_.take_sample(now - std::exchange(maintenance_time_, now), host_->take_sample());
  sample.network_stall_time = freeze_quorum_.take_shared_delay(now, table_.get_size());
  site_admission_.regulate_load(now, std::move(sample));
  site_admission_.configure_pacer(now, cpu_pacer_);
  has_cheap_frames_ = !renderer_pool_ && table_.get_reservation_pool().has_cheap_frames();
  lag_monitor_.sample_lag(now);
  handshake_server_.discard_old_refusals(now);
  table_.reconcile_instances(now, view_);
  if (const auto registration = registrar_.take_command(now, view_.get_state_tick())) {
    feed_.submit_command(*registration);
  }
  for (const ReportedStall& stall : exchange_.reported_stalls.take_all()) {
    stalls_.add_report(now, stall);
    freeze_quorum_.record_gap(now, stall.session_id, stall.report);
  }
  if (const auto report = stalls_.take_command(now, view_.get_state_tick())) {
    feed_.submit_command(*report);
  }
}

void EdgeNode::handle_datagram(std::size_t worker_index, TimePoint now, const Address& source,
                               MutableByteView datagram) {
  RenderWorker& worker = workers_.get_worker(worker_index);
  const std::optional<DatagramHeader> header = parse_datagram_header(datagram);
  bool is_valid = false;
  if (header && header->type == DatagramType::uplink) {
    is_valid = worker.handle_datagram(now, source, datagram);
  } else if (header && header->type == DatagramType::handshake_request && worker_index == 0) {
    is_valid = handshake_server_.handle_datagram(now, source, header->routing_id, datagram);
  }
  if (!is_valid) {
    worker.get_counters().rejected_datagrams.add(1);
  }
}

std::size_t EdgeNode::poll_worker(std::size_t worker_index, TimePoint now, std::size_t frame_count_max) {
  return workers_.get_worker(worker_index)
      .poll(now, frame_count_max,
            {cpu_pacer_.count_allowed_frames(now, *host_), [&] { return host_->measure_send_queue(worker_index); }});
}

void EdgeNode::record_busy_time(std::size_t worker_index, Duration busy_time) {
  workers_.get_worker(worker_index).get_counters().busy_ns.add(std::min(busy_time, busy_time_max).count());
}

void EdgeNode::set_token_keys(std::vector<TokenKey> keys) {
  for (const TokenKey& old_key : std::exchange(settings_.token_keys, keys)) {
    if (std::ranges::none_of(
            keys, [&](const TokenKey& key) { return key.id == old_key.id && key.secret == old_key.secret; })) {
      table_.end_instances_of_key(old_key.id);
      view_.key_deletion_time = maintenance_time_;
    }
  }
  handshake_server_.set_token_keys(std::move(keys));
}

EdgeStatistics EdgeNode::get_statistics() const {
  const InstanceCounts counts = table_.count_by_role();
  const Duration feed_lag = lag_monitor_.get_lag(maintenance_time_);
  EdgeStatistics statistics{
      .state_tick = view_.get_state_tick(),
      .feed_lag = feed_lag == Duration::max() ? std::nullopt : std::optional(std::max(feed_lag, Duration{})),
      .content_version = view_.versions.empty() ? 0 : view_.versions.back()->get_content_version(),
      .content_versions = registrar_.get_content_versions(),
      .is_ready = registrar_.is_listed() && !view_.is_content_missing() && lag_monitor_.can_render(maintenance_time_),
      .instance_count = static_cast<std::uint32_t>(table_.get_size()) - counts.stereo_instance_count,
      .stereo_instance_count = counts.stereo_instance_count,
      .twin_count = counts.twin_count,
      .incoming_overlap_count = counts.incoming_overlap_count,
      .outgoing_overlap_count = counts.outgoing_overlap_count,
      .stalled_session_count = counts.stalled_session_count,
      .rendered_frame_count = workers_.sum_counters(&WorkerCounters::rendered_frames),
      .predicted_frame_count = workers_.sum_counters(&WorkerCounters::predicted_frames),
      .second_frame_count = workers_.sum_counters(&WorkerCounters::second_frames),
      .retransmitted_frame_count = workers_.sum_counters(&WorkerCounters::retransmitted_frames),
      .sent_byte_count = workers_.sum_counters(&WorkerCounters::sent_bytes),
      .rejected_datagram_count = workers_.sum_counters(&WorkerCounters::rejected_datagrams),
      .rate_limited_input_count = workers_.sum_counters(&WorkerCounters::rate_limited_inputs),
      .renderer_failure_count = workers_.sum_counters(&WorkerCounters::renderer_failures),
      .feed = feed_.get_statistics(),
      .site_registration = registrar_.get_registration()};
  statistics.limited_instance_count = counts.limited_instance_count;
  statistics.refused_player_count = handshake_server_.get_refused_player_count();
  site_admission_.fill_statistics(statistics);
  if (renderer_pool_) {
    renderer_pool_->fill_statistics(statistics);
  }
  return statistics;
}

SiteLoadSample EdgeNode::take_load_sample(TimePoint now) {
  if (const Duration interval = now - load_sample_time_; interval >= utilization_interval_min) {
    load_sample_time_ = now;
    sampled_utilization_ = std::chrono::duration<double>(workers_.measure_work(sampled_work_).busy_time) / interval /
                           static_cast<double>(settings_.worker_count);
  }
  return {static_cast<std::uint32_t>(site_admission_.take_peak_instance_count()), std::min(sampled_utilization_, 1.0)};
}

}  // namespace twinrender
