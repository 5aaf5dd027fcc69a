#include "history/input_verifier.h"

#include <utility>

#include "history/definitions.h"
#include "protocol/input_digest.h"

namespace twinrender {

using std::chrono::microseconds;
using std::chrono::milliseconds;

void InputVerifier::record_input(InputSequence sequence, InputKind kind, ByteView payload, std::int64_t created_us) {
  if (sequence != get_created_sequence() + 1) {
    summary_.violations.add(Promise::inputs,
                            "lost, repeated or reordered input of {}: input sequence={} follows sequence={}",
                            player_id_, sequence, get_created_sequence());
    return;
  }
  inputs_.push_back({.created_us = created_us, .kind = kind, .payload = {payload.begin(), payload.end()}});
  summary_.tap_count += kind == InputKind::tap ? 1 : 0;
}

void InputVerifier::record_acknowledgement(InputSequence sequence, Tick tick, std::int64_t ack_us) {
  const Input& previous = get_input(acknowledged_sequence_);
  if (sequence != acknowledged_sequence_ + 1 || sequence > get_created_sequence() || tick < previous.tick) {
    summary_.violations.add(
        Promise::inputs,
        "lost, repeated or reordered input of {}: acknowledgement sequence={} tick={} follows sequence={} tick={}",
        player_id_, sequence, tick, acknowledged_sequence_, previous.tick);
    return;
  }
  Input& input = get_input(++acknowledged_sequence_);
  input.tick = tick;
  input.digest = update_input_digest(previous.digest, sequence, tick, input.payload);
  summary_.ack_latency_ms.add(floor<milliseconds>(microseconds(ack_us - input.created_us)).count());
}

void InputVerifier::start_claim(const FrameRecord& frame) {
  measure_taps(frame);
  waiting_claims_.push_back(std::exchange(latest_claim_, {frame.input_sequence, frame.input_digest}));
  const auto is_decidable = [this](const Claim& claim) {
    return claim.sequence < acknowledged_sequence_ || claim.sequence > get_created_sequence();
  };
  for (; !waiting_claims_.empty() && is_decidable(waiting_claims_.front()); waiting_claims_.pop_front()) {
    verify_claim(waiting_claims_.front());
  }
  for (; first_sequence_ < std::min(acknowledged_sequence_, latest_claim_.sequence); ++first_sequence_) {
    inputs_.pop_front();
  }
}

void InputVerifier::measure_taps(const FrameRecord& frame) {
  const InputSequence last_sequence = std::min(frame.input_sequence, get_created_sequence());
  for (InputSequence sequence = std::max(latest_claim_.sequence, first_sequence_); sequence < last_sequence;) {
    const Input& input = get_input(++sequence);
    if (input.kind != InputKind::tap) {
      continue;
    }
    const microseconds latency(frame.display_us - input.created_us);
    SecondTotals& totals = get_timeline_entry(summary_.seconds, frame.display_us);
    ++totals.displayed_tap_count;
    totals.tap_latency_sum_us += latency.count();
    if (static_cast<double>(input.created_us) >= warmup_us_) {
      summary_.tap_latency_ms.add(ceil<milliseconds>(latency).count());
    }
  }
}

void InputVerifier::verify_claim(const Claim& claim) {
  const auto report = [&](const std::string& cause) {
    summary_.violations.add(
        Promise::inputs,
        "lost, repeated or reordered input of {}: frames with state_tick={}..{} have input_sequence={}, {}", player_id_,
        claim.state_tick_min, claim.state_tick_max, claim.sequence, cause);
  };
  if (claim.sequence < first_sequence_ || claim.sequence > get_created_sequence()) {
    report(fmt::format("expected {} to {}", first_sequence_, get_created_sequence()));
    return;
  }
  // Past the last acknowledgement, a frame may include inputs whose tick the client never learned.
  const InputSequence known_sequence = std::min(claim.sequence, acknowledged_sequence_);
  const Input& known = get_input(known_sequence);
  if (known.tick > claim.state_tick_min) {
    report(fmt::format("but sequence={} was acknowledged at tick={}", known_sequence, known.tick));
  } else if (claim.sequence < acknowledged_sequence_ && get_input(claim.sequence + 1).tick <= claim.state_tick_max &&
             claim.state_tick_min <= claim.state_tick_max) {
    report(fmt::format("but the next input was acknowledged at tick={}", get_input(claim.sequence + 1).tick));
  } else if (claim.sequence == known_sequence && claim.digest != known.digest) {
    report(fmt::format("with input_digest={}, expected {}", claim.digest, known.digest));
  }
}

std::optional<std::int64_t> InputVerifier::finish() {
  waiting_claims_.push_back(latest_claim_);
  for (const Claim& claim : waiting_claims_) {
    verify_claim(claim);
  }
  return acknowledged_sequence_ < get_created_sequence()
             ? std::optional(get_input(acknowledged_sequence_ + 1).created_us)
             : std::nullopt;
}

}  // namespace twinrender
