#include "edge/render_worker.h"

#include "protocol/erasure_code.h"
#include "protocol/errors.h"
#include "protocol/prefetch.h"
#include "video/stream_codecs.h"
#include "video/view_signatures.h"

namespace twinrender {
namespace {

constexpr Duration end_check_interval = 50ms;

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

void reserve_frame_buffers(const FrameViews& views, const StreamCodec& codec, WorkerContext& context) {
  const std::size_t payload_size_max =
      get_frame_prefix_size_max(get_signature_size_max(views)) + codec.get_encoded_size_max();
  if (payload_size_max > frame_payload_size_max) {
    throw InputError(fmt::format("the codec's frames take up to {} bytes, but the transport carries at most {}",
                                 payload_size_max, frame_payload_size_max));
  }
  context.pixels.resize(std::max(context.pixels.size(), views.frame_format.get_frame_size()));
  context.payload.resize(std::max(context.payload.size(), payload_size_max + data_shard_count_max));
}

}  // namespace

RenderWorker::RenderWorker(const EdgeSettings& settings, const Game& game, const SecretKey& cookie_secret,
                           DatagramSender& sender, WorkerExchange& exchange, EdgeHost& host)
    : context_{.game = game,
               .renderer_settings = settings.get_renderer_settings(),
               .poll_interval = settings.poll_interval,
               .lease_durations = settings.lease_durations,
               .is_report_storage_confirmed = settings.is_report_storage_confirmed,
               .cookie_secret = cookie_secret,
               .sender = sender,
               .exchange = exchange,
               .host = &host,
               .codec = create_game_codec(game, settings.codec_name),
               .view = exchange.get_view()},
      // Admission bounds the number of records.
      new_records_(std::numeric_limits<std::size_t>::max()) {
  const FrameFormat& format = game.get_profile().frame_format;
  reserve_frame_buffers({format}, *context_.codec, context_);
  if (game.get_profile().has_stereo) {
    context_.stereo_codec = create_stereo_game_codec(game, settings.codec_name);
    reserve_frame_buffers({get_stereo_format(format), eye_count}, *context_.stereo_codec, context_);
  }
  context_.bitrate_max_kbit_per_s = context_.codec->is_lossless() ? 0 : settings.bitrate_kbit_per_s;
}

void RenderWorker::load_site_updates(TimePoint now) {
  update_time_ = now;
  context_.view = context_.exchange.get_view();
  for (std::shared_ptr<InstanceRecord>& record : new_records_.take_all()) {
    indexes_[record->identity.get_routing_id(DatagramType::uplink)] = instances_.size();
    ++mask_key_counts_[record->identity.mask_key];
    instances_.push_back(std::make_unique<RenderInstance>(now, std::move(record), context_));
    queue_.add_instance();
  }
}

void RenderWorker::remove_instance(std::size_t index) {
  const auto get_key = [&](std::size_t position) {
    return instances_[position]->get_identity().get_routing_id(DatagramType::uplink);
  };
  indexes_[get_key(instances_.size() - 1)] = index;
  indexes_.erase(get_key(index));
  if (const SecretKey& mask_key = instances_[index]->get_identity().mask_key; --mask_key_counts_[mask_key] == 0) {
    mask_key_counts_.erase(mask_key);
  }
  std::swap(instances_[index], instances_.back());
  instances_.pop_back();
  queue_.remove_instance(index);
}

void RenderWorker::prefetch_receivers(std::span<const ByteView> datagrams) const {
  prefetch_span(std::span(instances_));
  queue_.prefetch_entries();
  absl::InlinedVector<RoutingId, 32> keys;
  for (const ByteView datagram : datagrams) {
    if (parse_datagram_header(datagram)) {
      for (const auto& [mask_key, instance_count] : mask_key_counts_) {
        indexes_.prefetch(keys.emplace_back(unmask_routing_id(mask_key, datagram)));
      }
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

bool RenderWorker::handle_datagram(TimePoint now, const Address& source, MutableByteView datagram) {
  if (now - update_time_ >= context_.poll_interval / 4) {
    load_site_updates(now);
  }
  auto entry = indexes_.end();
  for (auto key = mask_key_counts_.begin(); key != mask_key_counts_.end() && entry == indexes_.end(); ++key) {
    entry = indexes_.find(unmask_routing_id(key->first, datagram));
  }
  if (entry == indexes_.end()) {
    return false;
  }
  RenderInstance& instance = *instances_[entry->second];
  const bool is_valid = instance.handle_datagram(now, source, datagram);
  queue_.set_pending_frame(entry->second, instance.get_pending_frame());
  return is_valid;
}

bool RenderWorker::check_send_queue(TimePoint now, const RenderLimits& limits) {
  const std::uint64_t sent_byte_count = context_.counters.sent_bytes.get_value();
  const std::uint64_t byte_count = sent_byte_count - std::exchange(paced_byte_count_, sent_byte_count);
  const std::optional<double> bytes_per_s = context_.view->pacing_bytes_per_s;
  const bool is_paced = bytes_per_s && !context_.exchange.egress_pacer.charge_bytes(now, byte_count, *bytes_per_s,
                                                                                    2 * context_.poll_interval);
  if (!is_paced && send_queue_limit_.has_room(sent_byte_count, limits.measure_send_queue)) {
    return true;
  }
  const TimePoint start_time = std::max(now, std::exchange(context_.link_wait_end_time, now + context_.poll_interval));
  const Duration wait_time = context_.link_wait_end_time - start_time;
  context_.counters.link_wait_ns.add(wait_time.count());
  context_.counters.pacing_wait_ns.add(is_paced ? wait_time.count() : 0);
  return false;
}

std::size_t RenderWorker::run_due_frames(TimePoint now, std::span<const DueFrame> frames, const RenderLimits& limits) {
  absl::InlinedVector<const RenderInstance*, 64> batch;
  for (const DueFrame& frame : frames) {
    if (frame.urgency <= FrameUrgency::handover || batch.size() < limits.frame_count_max) {
      batch.push_back(instances_[frame.index].get());
    }
  }
  pacing_time_ = batch.size() < frames.size() ? now : pacing_time_;
  prefetch_instances(batch);
  context_.encoding_pacer.record_waiting_frames(now, completions_.size());
  for (std::size_t position = 0; position < batch.size(); ++position) {
    if (frames[position].urgency != FrameUrgency::starved &&
        !(context_.encoding_pacer.has_room(now, completions_.size()) && check_send_queue(now, limits))) {
      return position;
    }
    if (position + 1 < batch.size()) {
      batch[position + 1]->prefetch_frame_state();
    }
    const std::size_t index = frames[position].index;
    const Duration wait_time = queue_.get_wait_time(now, index);
    if (instances_[index]->is_queueing_delay(wait_time)) {
      context_.second_backoff.record_worker_delay(wait_time);
    }
    const bool has_output = instances_[index]->run_tick(now, wait_time);
    context_.counters.run_ticks.add(instances_[index]->get_view_count());
    queue_.finish_frame(now, index, instances_[index]->get_pending_frame(), has_output);
  }
  return batch.size();
}

std::size_t RenderWorker::run_second_renderings(TimePoint now, std::size_t count_max, const RenderLimits& limits) {
  context_.second_backoff.update_state(now, instances_.size());
  std::deque<RoutingId>& requests = context_.second_requests;
  std::size_t count = 0;
  // A request that waits for a frame buffer returns to the end.
  for (std::size_t remaining_count = requests.size(); remaining_count > 0 && count < count_max; --remaining_count) {
    const auto entry = indexes_.find(requests.front());
    requests.pop_front();
    if (entry != indexes_.end() &&
        instances_[entry->second]->run_second_rendering(now, count < limits.frame_count_max)) {
      context_.counters.run_ticks.add(instances_[entry->second]->get_view_count());
      ++count;
    }
  }
  return count;
}

void RenderWorker::take_completions() {
  std::ranges::copy(context_.completions.take_all(), std::back_inserter(completions_));
}

bool RenderWorker::send_completed_frame(TimePoint now) {
  take_completions();
  if (completions_.empty()) {
    return false;
  }
  if (const auto entry = indexes_.find(completions_.front()); entry != indexes_.end()) {
    const TimePoint start_time = context_.host->read_work_clock();
    if (instances_[entry->second]->send_completed_frame(now)) {
      context_.encoding_pacer.record_encoding(context_.host->read_work_clock() - start_time);
      queue_.set_pending_frame(entry->second, instances_[entry->second]->get_pending_frame());
    }
  }
  completions_.pop_front();
  return true;
}

std::size_t RenderWorker::poll(TimePoint now, std::size_t frame_count_max, RenderLimits limits) {
  context_.exchange.worker_delay.record_value(queue_.get_poll_delay(now));
  load_site_updates(now);
  take_completions();
  context_.replay_budget.refill(now, *context_.host);
  if (now >= next_end_check_time_) {
    next_end_check_time_ = now + end_check_interval;
    send_queue_limit_.record_rate(now, context_.counters.sent_bytes.get_value(), context_.poll_interval);
    context_.are_paths_long = long_paths_.update_state(now, context_.long_path_count, instances_.size());
    for (std::size_t index = instances_.size(); index-- > 0;) {
      if (instances_[index]->check_end(now)) {
        remove_instance(index);
      }
    }
  }
  send_queue_limit_.track_blocked_bytes(now, context_.counters.sent_bytes.get_value(), context_.poll_interval,
                                        limits.measure_send_queue);
  if (std::exchange(context_.has_paced_shards, false)) {
    for (const std::unique_ptr<RenderInstance>& instance : instances_) {
      instance->send_paced_shards(now);
    }
    // This passes them to the kernel. They would otherwise leave after the next frame, in one burst with its shards.
    std::ignore = limits.measure_send_queue();
  }

  if (std::exchange(context_.has_deferred_frames, false)) {
    for (std::size_t index = 0; index < instances_.size(); ++index) {
      queue_.set_pending_frame(index, instances_[index]->get_pending_frame());
    }
  }

  queue_.set_oldest_first(context_.view->has_egress_drops);
  std::size_t frame_count = 0;
  const Duration expected_delay =
      now - pacing_time_ < tick_period ? 2 * context_.poll_interval : context_.get_send_queue_time(now);
  // An instance that has fallen behind has another tick due at once, hence the outer loop.
  while (frame_count < frame_count_max) {
    const std::span<const DueFrame> frames =
        queue_.collect_due_frames(now, context_.view->get_state_tick(), expected_delay, frame_count_max - frame_count);
    const std::size_t count = run_due_frames(now, frames, limits);
    frame_count += count;
    limits.frame_count_max -= std::min(count, limits.frame_count_max);
    if (frames.empty() || count < frames.size()) {
      break;
    }
  }
  if (!context_.replay_budget.is_exhausted() && std::exchange(context_.has_pending_replay, false)) {
    std::ranges::for_each(instances_, &RenderInstance::continue_replay);
  }
  queue_.update_throttling(now, [&](std::size_t index, bool is_throttled) {
    instances_[index]->set_throttled(now, is_throttled);
    queue_.set_pending_frame(index, instances_[index]->get_pending_frame());
  });
  queue_.send_keepalives(now, [&](std::size_t index) { instances_[index]->send_status(now); });
  frame_count += run_second_renderings(now, frame_count_max - frame_count, limits);
  return frame_count;
}

}  // namespace twinrender
