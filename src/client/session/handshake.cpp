#include "client/session/handshake.h"

#include "protocol/wire.h"

namespace twinrender {
namespace {

std::optional<OutageReason> find_mismatch(const ClientSettings& settings, const SiteStatus& status) {
  if (status.unavailability == AttemptReason::token_expired) {
    return std::nullopt;
  }
  if (status.stream_format.frame_format != settings.get_views().get_view_format()) {
    return OutageReason::wrong_frame_format;
  }
  const std::uint32_t codec_id = status.stream_format.codec_id;
  if (!settings.codec_name.empty() && codec_id != 0 && codec_id != compute_codec_id(settings.codec_name)) {
    return OutageReason::wrong_codec;
  }
  return std::nullopt;
}

void add_renewal_clocks(TimePoint now, const ClientContext& context, HandshakeRequest& request) {
  request.renewal_clocks = {context.timeline.get_clock_epoch(), context.settings.read_unix_time_s()};
  if (context.timeline.is_started() && !request.renewal_cookie) {
    const Tick arrival_tick = context.timeline.get_current_tick(now + context.session.get_reply_round_trip() / 2);
    request.renewal_cookie = {get_tick_duration(static_cast<std::int64_t>(arrival_tick)), tick_time_cookie_value};
  }
}

}  // namespace

void send_handshake(TimePoint now, ClientContext& context, const Candidate& destination, HandshakeRequest request) {
  // A site is probed again when its status has become old, which leaves its cookie valid.
  if (destination.status && now - destination.status_time < 2 * status_lifetime &&
      destination.status->unavailability != AttemptReason::feed_lagging && context.session.try_start_renewal(now)) {
    request.renewal_cookie = destination.status->cookie;
  }
  if (request.close && request.close->predecessor_tick_max != 0 && context.settings.credentials.account &&
      !request.attach) {
    // Without a cookie, it only proves the account.
    request.attach.emplace();
  }
  request.first_live_tick = context.session.get_first_live_tick();
  if (request.attach) {
    request.attach->account = context.settings.credentials.account;
    request.attach->eyes = context.settings.eyes;
  }
  if (!request.attach && !request.close && !request.rollback_missed_count) {
    context.session.record_probe(now);
    // The uplink may still work. Each probe renews, since the client cannot tell which edges run.
    if (context.session.is_reply_overdue(now)) {
      add_renewal_clocks(now, context, request);
    }
  }
  for (const auto& [address, tag] : context.addresses.select_routes(now, destination.site, destination.tag)) {
    request.prefix = {.tag = tag, .send_time = now.time_since_epoch()};
    Bytes plaintext = encode_message(request);
    const std::size_t probe_size = request.should_list_sites ? referral_plaintext_size : handshake_plaintext_size;
    plaintext.resize(std::max(plaintext.size(), request.attach ? attach_plaintext_size : probe_size));
    context.sender.send_datagram(address, seal_handshake(DatagramType::handshake_request, context.settings.credentials,
                                                         plaintext, context.random, context.draw_routing_id()));
  }
}

std::optional<OpenedReply> open_handshake_reply(ClientContext& context, ByteView datagram) {
  const std::optional<OpenedHandshake> opened = open_handshake(context.settings.credentials, datagram);
  const auto prefix = opened ? decode_message<HandshakePrefix>(opened->plaintext) : std::nullopt;
  if (!prefix) {
    return std::nullopt;
  }
  context.settings.credentials = opened->credentials;
  if (!client_protocol_versions.has_version(prefix->version)) {
    return OpenedReply{{*prefix, {.unavailability = AttemptReason::incompatible}}, OutageReason::wrong_protocol};
  }
  std::optional<HandshakeReply> reply = decode_message<HandshakeReply>(opened->plaintext);
  if (!reply) {
    return std::nullopt;
  }
  // From here on, they count instances of this client's kind.
  reply->status.join_spare_count /= count_views(context.settings.eyes);
  reply->status.recovery_spare_count /= count_views(context.settings.eyes);
  const std::optional<OutageReason> mismatch = find_mismatch(context.settings, reply->status);
  if (mismatch) {
    reply->status.unavailability = AttemptReason::incompatible;
  }
  return OpenedReply{*reply, mismatch};
}

}  // namespace twinrender
