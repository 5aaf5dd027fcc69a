#include "edge/edge_node.h"

#include "edge/admission_control.h"
#include "edge/handshake_server.h"
#include "edge/instance_table.h"
#include "edge/render_worker.h"
#include "edge/site_update.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

/// Covers the longest presentation delay of a client.
constexpr std::size_t retained_version_count = 16;
constexpr Duration maintenance_interval = 50ms;
constexpr Duration registration_interval = 100ms;
constexpr Duration refusal_retry_delay = 1s;
/// A twin whose feed is this late cannot match its source.
constexpr Duration twin_feed_lag_max = get_tick_duration(10);
/// The site also refuses twins if its feed was that late for this share of the recent time. A failover stays below.
constexpr double lagging_share_max = 0.3;
constexpr double lagging_share_weight = 0.025;
/// A longer report is a pause of the process, not work.
constexpr Duration busy_time_max = 100ms;

}  // namespace

class EdgeNode::Implementation final : public AdmissionHandler {
 public:
  Implementation(TimePoint now, EdgeSettings settings, const Game& game, std::span<DatagramSender* const> senders,
                 MessageSender& feed_sender, RandomSource& random)
      : settings_(std::move(settings)),
        profile_(game.get_profile()),
        random_(random),
        boot_id_(random.draw<BootId>() | 1U),
        feed_({boot_id_, settings_.feed_node_count, settings_.preferred_feed_index,
               settings_.defect == hidden_state_defect},
              profile_, feed_sender),
        admission_(settings_, profile_),
        table_(feed_, settings_.worker_count),
        handshake_server_(settings_.token_keys, *this, *senders.front(), random),
        maintenance_time_(now),
        load_sample_time_(now) {
    check_invariant(senders.size() == settings_.worker_count && senders.size() <= worker_count_max,
                    "sender_count={} must equal worker_count={} and be at most {}", senders.size(),
                    settings_.worker_count, worker_count_max);
    for (DatagramSender* sender : senders) {
      workers_.push_back(
          std::make_unique<RenderWorker>(settings_, game, handshake_server_.get_cookie_secret(), *sender, exchange_));
    }
  }

  void poll(TimePoint now, std::int64_t now_unix_s) {
    handshake_server_.set_wall_clock(now_unix_s);
    for (Command& command : exchange_.commands.take_all()) {
      feed_.submit_command(std::move(command));
    }
    const bool has_new_state = apply_feed_output(feed_.take_output());
    const bool is_maintenance_due = now - maintenance_time_ >= maintenance_interval;
    if (is_maintenance_due) {
      run_maintenance(now);
    }
    feed_.poll(now);
    if (has_new_state || is_maintenance_due) {
      view_.clock = feed_.get_clock();
      view_.feed_delay = feed_.get_typical_delay();
      view_.instance_count = static_cast<std::uint32_t>(table_.get_size());
      view_.pressure =
          drain_rate_ ? std::numeric_limits<std::uint8_t>::max() : admission_.get_pressure(table_.get_size());
      exchange_.publish_view(view_);
    }
  }

  [[nodiscard]] SiteStatus get_site_status(TimePoint now) const override {
    const auto get_spare_count = [&](AttemptKind kind) {
      return static_cast<std::uint32_t>(std::max<std::size_t>(admission_.get_limit(kind), table_.get_size()) -
                                        table_.get_size());
    };
    return {.clock = feed_.get_clock().read(now),
            .state_tick = view_.get_state_tick(),
            .feed_delay = view_.feed_delay,
            .unavailability = get_unavailability(now),
            .join_spare_count = get_spare_count(AttemptKind::join),
            .recovery_spare_count = get_spare_count(AttemptKind::recovery)};
  }

  std::variant<Admission, Refusal> admit(TimePoint now, const SessionCredentials& credentials, const Address& address,
                                         AttachRequest request) override {
    const SessionId session_id = credentials.token.session_id;
    const InstanceRecord* record = table_.find(session_id, request.epoch);
    if (record == nullptr) {
      if (const std::optional<AttemptReason> reason = find_refusal(now, session_id, request)) {
        ++refused_count_;
        return Refusal{*reason, refusal_retry_delay};
      }
      record = start_instance(now, credentials, address, std::move(request));
    }
    return Admission{boot_id_, record->identity.worker_index, record->identity.nonce};
  }

 private:
  friend class EdgeNode;

  bool apply_feed_output(FeedOutput output) {
    std::vector<WorldVersionPointer>& versions = view_.versions;
    std::ranges::move(output.versions, std::back_inserter(versions));
    versions.erase(versions.begin(), versions.end() - std::min(versions.size(), retained_version_count));
    for (const AttachRejection& rejection : output.rejections) {
      table_.handle_rejection(rejection);
    }
    if (output.sites) {
      is_registered_ = is_registered_ || std::ranges::count(*output.sites, settings_.site) > 0;
      view_.site_update =
          std::make_shared<EncodedSiteUpdate>(encode_site_update(settings_.site.position, *output.sites));
    }
    return !output.versions.empty();
  }

  void run_maintenance(TimePoint now) {
    const Duration interval = now - std::exchange(maintenance_time_, now);
    const std::uint64_t busy_ns = sum_counters(&WorkerCounters::busy_ns);
    const std::uint64_t frame_count = sum_counters(&WorkerCounters::rendered_frames);
    admission_.record_work(interval, Duration(busy_ns - std::exchange(measured_busy_ns_, busy_ns)),
                           frame_count - std::exchange(measured_frame_count_, frame_count));
    if (!view_.versions.empty()) {
      lagging_share_ =
          std::lerp(lagging_share_, get_feed_lag(now) > twin_feed_lag_max ? 1.0 : 0.0, lagging_share_weight);
    }
    if (admission_.is_overloaded()) {
      table_.drop_newest_twin();
    }
    if (drain_rate_) {
      departure_credit_ += *drain_rate_ * std::chrono::duration<double>(interval).count();
      const double count = std::floor(departure_credit_);
      table_.request_departures(static_cast<std::size_t>(std::min<double>(count, table_.get_size())));
      departure_credit_ -= count;
    }
    table_.reconcile(now, view_);
    if (!is_registered_ && now >= next_registration_time_) {
      feed_.submit_command(RegisterSiteCommand{settings_.site});
      next_registration_time_ = now + registration_interval;
    }
  }

  /// Returns the age of the newest committed tick here.
  [[nodiscard]] Duration get_feed_lag(TimePoint now) const {
    const TickClock& clock = feed_.get_clock();
    return clock.get_epoch() == 0 || view_.versions.empty() ? Duration::max()
                                                            : now - clock.get_seal_time(view_.get_state_tick());
  }

  [[nodiscard]] std::optional<AttemptReason> get_unavailability(TimePoint now) const {
    if (drain_rate_) {
      return AttemptReason::draining;
    }
    if (get_feed_lag(now) > get_tick_duration(prediction_tick_count_max)) {
      return AttemptReason::feed_lagging;
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<AttemptReason> find_refusal(TimePoint now, SessionId session_id,
                                                          const AttachRequest& request) const {
    if (request.compatibility_id != profile_.compatibility_id || request.kind > AttemptKind::join ||
        (request.join_payload && request.join_payload->size() > input_payload_size_max)) {
      return AttemptReason::incompatible;
    }
    if (request.epoch <= std::max(request.source_epoch, table_.get_highest_epoch(session_id))) {
      return AttemptReason::stale_request;
    }
    if (const std::optional<AttemptReason> reason = get_unavailability(now)) {
      return reason;
    }
    if (request.kind == AttemptKind::handover && are_migrations_paused_) {
      return AttemptReason::migrations_paused;
    }
    if (request.kind == AttemptKind::handover &&
        (get_feed_lag(now) > twin_feed_lag_max || lagging_share_ > lagging_share_max)) {
      return AttemptReason::feed_lagging;
    }
    if (!admission_.can_admit(request.kind, request.source_pressure, table_.get_size())) {
      return AttemptReason::no_capacity;
    }
    return std::nullopt;
  }

  const InstanceRecord* start_instance(TimePoint now, const SessionCredentials& credentials, const Address& address,
                                       AttachRequest request) {
    const SessionId session_id = credentials.token.session_id;
    table_.remove_superseded(session_id, request.source_epoch);
    const std::size_t worker_index = admission_.choose_worker(table_.get_worker_instance_counts());
    const auto record = std::make_shared<InstanceRecord>();
    record->identity = {session_id, request.epoch, static_cast<std::uint8_t>(worker_index), boot_id_};
    random_.fill(record->identity.nonce);
    record->session_key = credentials.session_key;
    record->address = address;
    record->role = request.kind == AttemptKind::handover ? StreamRole::twin : StreamRole::replacement;
    workers_[worker_index]->add_instance(record);
    table_.insert(now, record,
                  {session_id, request.epoch, request.source_epoch, boot_id_, std::move(request.join_payload),
                   view_.get_state_tick()});
    ++admitted_count_;
    peak_instance_count_ = std::max(peak_instance_count_, table_.get_size());
    return record.get();
  }

  [[nodiscard]] std::uint64_t sum_counters(Counter WorkerCounters::* counter) const {
    std::uint64_t sum = 0;
    for (const auto& worker : workers_) {
      sum += (worker->get_counters().*counter).get_value();
    }
    return sum;
  }

  EdgeSettings settings_;
  const GameProfile& profile_;
  RandomSource& random_;
  BootId boot_id_;
  FeedClient feed_;
  AdmissionControl admission_;
  InstanceTable table_;
  HandshakeServer handshake_server_;
  EdgeView view_;
  WorkerExchange exchange_;
  std::vector<std::unique_ptr<RenderWorker>> workers_;

  TimePoint maintenance_time_;
  std::uint64_t measured_busy_ns_ = 0;
  std::uint64_t measured_frame_count_ = 0;
  double lagging_share_ = 0;
  /// Stays true after an operator removes the site, so that a running edge does not add itself again.
  bool is_registered_ = false;
  TimePoint next_registration_time_ = distant_past;
  std::optional<double> drain_rate_;
  double departure_credit_ = 0;
  bool are_migrations_paused_ = false;

  std::uint64_t admitted_count_ = 0;
  std::uint64_t refused_count_ = 0;
  std::size_t peak_instance_count_ = 0;
  TimePoint load_sample_time_;
  std::uint64_t sampled_busy_ns_ = 0;
};

EdgeNode::EdgeNode(TimePoint now, EdgeSettings settings, const Game& game,
                   std::span<DatagramSender* const> datagram_senders, MessageSender& feed_sender, RandomSource& random)
    : implementation_(
          std::make_unique<Implementation>(now, std::move(settings), game, datagram_senders, feed_sender, random)) {}

EdgeNode::~EdgeNode() = default;

FeedClient& EdgeNode::get_feed() {
  return implementation_->feed_;
}

void EdgeNode::poll(TimePoint now, std::int64_t now_unix_s) {
  implementation_->poll(now, now_unix_s);
}

void EdgeNode::handle_datagram(std::size_t worker_index, TimePoint now, const Address& source,
                               MutableByteView datagram) {
  RenderWorker& worker = *implementation_->workers_[worker_index];
  const std::optional<DatagramHeader> header = parse_datagram_header(datagram);
  bool is_valid = false;
  if (header && header->type == DatagramType::uplink) {
    is_valid = worker.handle_datagram(now, source, *header, datagram);
  } else if (header && header->type == DatagramType::handshake_request && worker_index == 0) {
    is_valid = implementation_->handshake_server_.handle_datagram(now, source, datagram);
  }
  if (!is_valid) {
    worker.get_counters().rejected_datagrams.add(1);
  }
}

std::size_t EdgeNode::poll_worker(std::size_t worker_index, TimePoint now, std::size_t frame_count_max) {
  return implementation_->workers_[worker_index]->poll(now, frame_count_max);
}

void EdgeNode::record_busy_time(std::size_t worker_index, Duration busy_time) {
  implementation_->workers_[worker_index]->get_counters().busy_ns.add(std::min(busy_time, busy_time_max).count());
}

void EdgeNode::start_drain(double sessions_per_s) {
  implementation_->drain_rate_ = sessions_per_s;
}

void EdgeNode::cancel_drain() {
  implementation_->drain_rate_.reset();
  implementation_->table_.cancel_departures();
}

void EdgeNode::set_migrations_paused(bool is_paused) {
  implementation_->are_migrations_paused_ = is_paused;
}

void EdgeNode::set_token_keys(std::vector<TokenKey> keys) {
  implementation_->handshake_server_.set_token_keys(std::move(keys));
}

EdgeStatistics EdgeNode::get_statistics() const {
  const Implementation& site = *implementation_;
  const InstanceCounts counts = site.table_.count_by_role();
  const Duration feed_lag = site.get_feed_lag(site.maintenance_time_);
  return {.state_tick = site.view_.get_state_tick(),
          .feed_lag = feed_lag == Duration::max() ? Duration{} : std::max(feed_lag, Duration{}),
          .is_ready = site.is_registered_ && feed_lag <= get_tick_duration(prediction_tick_count_max),
          .is_draining = site.drain_rate_.has_value(),
          .are_migrations_paused = site.are_migrations_paused_,
          .instance_count = static_cast<std::uint32_t>(site.table_.get_size()),
          .twin_count = counts.twin_count,
          .incoming_overlap_count = counts.incoming_overlap_count,
          .outgoing_overlap_count = counts.outgoing_overlap_count,
          .capacity = site.admission_.get_capacity(),
          .rendered_frame_count = site.sum_counters(&WorkerCounters::rendered_frames),
          .predicted_frame_count = site.sum_counters(&WorkerCounters::predicted_frames),
          .retransmitted_frame_count = site.sum_counters(&WorkerCounters::retransmitted_frames),
          .sent_byte_count = site.sum_counters(&WorkerCounters::sent_bytes),
          .rejected_datagram_count = site.sum_counters(&WorkerCounters::rejected_datagrams),
          .rate_limited_input_count = site.sum_counters(&WorkerCounters::rate_limited_inputs),
          .admitted_count = site.admitted_count_,
          .refused_count = site.refused_count_,
          .feed = site.feed_.get_statistics()};
}

LoadSample EdgeNode::take_load_sample(TimePoint now) {
  Implementation& site = *implementation_;
  const std::uint64_t busy_ns = site.sum_counters(&WorkerCounters::busy_ns);
  const Duration interval = std::max(now - std::exchange(site.load_sample_time_, now), Duration{1});
  const double utilization = static_cast<double>(busy_ns - std::exchange(site.sampled_busy_ns_, busy_ns)) /
                             static_cast<double>(interval.count() * site.workers_.size());
  return {static_cast<std::uint32_t>(std::exchange(site.peak_instance_count_, site.table_.get_size())),
          std::min(utilization, 1.0)};
}

std::vector<ReportedAttempt> EdgeNode::take_reported_attempts() {
  return implementation_->exchange_.reported_attempts.take_all();
}

}  // namespace twinrender
