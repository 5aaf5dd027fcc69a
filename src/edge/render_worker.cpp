#include "edge/render_worker.h"

#include "protocol/erasure_code.h"
#include "protocol/errors.h"
#include "protocol/prefetch.h"
#include "video/stream_codecs.h"

namespace twinrender {
namespace {

constexpr Duration end_check_interval = 50ms;
/// The source of a handover goes ahead of other due frames by this much. The gate needs consecutive frames, so a
/// saturated worker could otherwise never shed a session. See journal/admission.md.
constexpr Duration handover_priority = 50ms;
/// A session with a lowered frame rate yields by this much, so that the others stay unaffected by an overload.
constexpr Duration rate_limited_priority = -20ms;

/// Separate loops, so that the cache misses of one step overlap.
void prefetch_instances(std::span<const RenderInstance* const> instances) {
  for (const RenderInstance* instance : instances) {
    prefetch_pages(std::span(instance, 1));
  }
  for (const RenderInstance* instance : instances) {
    prefetch_object(*instance);
  }
  std::ranges::for_each(instances, &RenderInstance::prefetch_record);
}

}  // namespace

RenderWorker::RenderWorker(const EdgeSettings& settings, const Game& game, const SecretKey& cookie_secret,
                           DatagramSender& sender, WorkerExchange& exchange)
    : context_{.game = game,
               .renderer_settings = {settings.site.id, settings.render_extra_cost,
                                     settings.defect == hidden_state_defect ? "" : settings.defect,
                                     settings.render_serial_cost},
               .poll_interval = settings.poll_interval,
               .lease_durations = settings.lease_durations,
               .cookie_secret = cookie_secret,
               .sender = sender,
               .exchange = exchange,
               .codec = create_game_codec(game, settings.codec_name),
               .view = exchange.get_view()},
      // Admission bounds the number of records.
      new_records_(std::numeric_limits<std::size_t>::max()) {
  const std::size_t payload_size_max = frame_prefix_size_max + context_.codec->get_encoded_size_max();
  if (payload_size_max > frame_payload_size_max) {
    throw InputError(fmt::format("the codec's frames take up to {} bytes, but the transport carries at most {}",
                                 payload_size_max, frame_payload_size_max));
  }
  context_.bitrate_max_kbit_per_s = context_.codec->is_lossless() ? 0 : settings.bitrate_kbit_per_s;
  context_.pixels.resize(game.get_profile().frame_format.get_frame_size());
  context_.payload.resize(payload_size_max + data_shard_count_max);
  // Rejects invalid renderer settings at start-up instead of at the first admission.
  std::ignore = game.create_renderer(context_.renderer_settings);
}

void RenderWorker::load_site_updates(TimePoint now) {
  update_time_ = now;
  context_.view = context_.exchange.get_view();
  for (std::shared_ptr<InstanceRecord>& record : new_records_.take_all()) {
    indexes_[record->identity.get_routing_id(DatagramType::uplink)] = instances_.size();
    instances_.push_back(std::make_unique<RenderInstance>(now, std::move(record), context_));
    pending_frames_.emplace_back();
    due_times_.push_back(never);
  }
}

void RenderWorker::remove_instance(std::size_t index) {
  const auto get_key = [&](std::size_t position) {
    return instances_[position]->get_identity().get_routing_id(DatagramType::uplink);
  };
  indexes_[get_key(instances_.size() - 1)] = index;
  indexes_.erase(get_key(index));
  std::swap(instances_[index], instances_.back());
  pending_frames_[index] = pending_frames_.back();
  due_times_[index] = due_times_.back();
  due_times_.pop_back();
  instances_.pop_back();
  pending_frames_.pop_back();
}

void RenderWorker::prefetch_receivers(std::span<const ByteView> datagrams) const {
  prefetch_span(std::span(instances_));
  prefetch_span(std::span(pending_frames_));
  absl::InlinedVector<RoutingId, 32> keys;
  for (const ByteView datagram : datagrams) {
    if (const std::optional<DatagramHeader> header = parse_datagram_header(datagram)) {
      indexes_.prefetch(keys.emplace_back(header->routing_id));
    }
  }
  absl::InlinedVector<const RenderInstance*, 32> receivers;
  for (const RoutingId key : keys) {
    if (const auto entry = indexes_.find(key); entry != indexes_.end()) {
      receivers.push_back(instances_[entry->second].get());
    }
  }
  prefetch_instances(receivers);
  // Most frames show one of the last two versions.
  for (const WorldVersionPointer& version : context_.view->versions | std::views::reverse | std::views::take(2)) {
    version->preload_state(receivers.size());
  }
  std::ranges::for_each(receivers, &RenderInstance::prefetch_session);
}

bool RenderWorker::handle_datagram(TimePoint now, const Address& source, const DatagramHeader& header,
                                   MutableByteView datagram) {
  if (now - update_time_ >= context_.poll_interval / 4) {
    load_site_updates(now);
  }
  const auto entry = indexes_.find(header.routing_id);
  if (entry == indexes_.end()) {
    return false;
  }
  RenderInstance& instance = *instances_[entry->second];
  const bool is_valid = instance.handle_datagram(now, source, datagram);
  pending_frames_[entry->second] = instance.get_pending_frame();
  return is_valid;
}

void RenderWorker::collect_due_frames(TimePoint now) {
  const Tick state_tick = context_.view->get_state_tick();
  const TimePoint poll_time = std::min(now, next_poll_time_);
  bool has_pending_frame = false;
  due_frames_.clear();
  for (std::size_t index = 0; index < pending_frames_.size(); ++index) {
    const PendingFrame& frame = pending_frames_[index];
    has_pending_frame = has_pending_frame || frame.deadline != never;
    if (frame.is_due(now, state_tick, context_.poll_interval)) {
      due_times_[index] = std::min(due_times_[index], poll_time);
      const Duration priority = frame.is_handing_over   ? handover_priority
                                : frame.is_rate_limited ? rate_limited_priority
                                                        : Duration{};
      due_frames_.emplace_back(frame.deadline - priority, index);
    } else {
      due_times_[index] = never;
    }
  }
  next_poll_time_ = has_pending_frame ? now + context_.poll_interval : never;
}

void RenderWorker::run_due_frames(TimePoint now, std::size_t frame_count) {
  std::ranges::partial_sort(due_frames_, due_frames_.begin() + static_cast<std::ptrdiff_t>(frame_count));
  absl::InlinedVector<const RenderInstance*, 64> batch;
  for (const auto& [deadline, index] : std::span(due_frames_).first(frame_count)) {
    batch.push_back(instances_[index].get());
  }
  prefetch_instances(batch);
  for (std::size_t position = 0; position < frame_count; ++position) {
    if (position + 1 < frame_count) {
      batch[position + 1]->prefetch_frame_state();
    }
    const std::size_t index = due_frames_[position].second;
    const Tick tick = pending_frames_[index].tick;
    instances_[index]->run_tick(now, now - due_times_[index]);
    pending_frames_[index] = instances_[index]->get_pending_frame();
    due_times_[index] +=
        get_tick_duration(static_cast<std::int64_t>(std::max(pending_frames_[index].tick, tick) - tick));
  }
}

std::size_t RenderWorker::poll(TimePoint now, std::size_t frame_count_max) {
  load_site_updates(now);
  if (now >= next_end_check_time_) {
    next_end_check_time_ = now + end_check_interval;
    context_.are_paths_long = long_paths_.update_state(now, context_.long_path_count, instances_.size());
    for (std::size_t index = instances_.size(); index-- > 0;) {
      if (instances_[index]->check_end(now)) {
        remove_instance(index);
      }
    }
  }
  if (std::exchange(context_.has_paced_shards, false)) {
    for (const std::unique_ptr<RenderInstance>& instance : instances_) {
      instance->send_paced_shards(now);
    }
  }

  std::size_t frame_count = 0;
  // An instance that has fallen behind has another tick due at once, hence the outer loop.
  do {
    collect_due_frames(now);
    const std::size_t count = std::min(due_frames_.size(), frame_count_max - frame_count);
    run_due_frames(now, count);
    frame_count += count;
  } while (!due_frames_.empty() && frame_count < frame_count_max);
  context_.counters.run_ticks.add(frame_count);
  return frame_count;
}

}  // namespace twinrender
