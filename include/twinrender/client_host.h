// Runs a handle of client.h without threads and sockets, in a host that supplies datagrams, time and randomness: a
// browser, a game engine's event loop, or another operating system. See docs/porting.md.
//
// Calls for such a handle must not overlap. It calls back only from inside them, and a call from inside a callback of
// twinrender_host returns TWINRENDER_ERROR_INVALID_ARGUMENT.
#ifndef TWINRENDER_CLIENT_HOST_H
#define TWINRENDER_CLIENT_HOST_H

// NOLINTBEGIN(modernize-use-using, readability-identifier-naming): this is C, with C's naming conventions.
#include "twinrender/client_decoder.h"

#ifdef __cplusplus
extern "C" {
#endif

/// No datagram in either direction is larger.
#define TWINRENDER_DATAGRAM_SIZE_MAX 1200
/// A host keeps receiving on this many of the newest flows.
#define TWINRENDER_OPEN_FLOW_COUNT_MAX 4

/// A datagram to an edge. It is valid during the callback.
typedef struct twinrender_datagram {
  uint8_t ip[16];  ///< IPv6, or IPv4 as ::ffff:a.b.c.d, in network byte order.
  uint16_t port;   ///< In host byte order.
  /// Starts at 0, and rises when the client suspects its socket or its path. Send each flow from a new local port. A
  /// transport that detects its own failures may ignore it.
  uint32_t flow_id;
  const uint8_t* data;
  size_t size;
} twinrender_datagram;

typedef struct twinrender_host {
  /// Must not block, and may drop the datagram. twinrender_client_destroy() calls it too.
  void (*send_datagram)(void* user_data, const twinrender_datagram* datagram);
  /// Writes cryptographically secure random bytes, or returns false, which ends the handle.
  bool (*fill_random)(void* user_data, uint8_t* bytes, size_t size);
  void* user_data;
} twinrender_host;

/// As twinrender_client_connect(), but the handle uses host, which it copies, and has no thread.
/// twinrender_settings.get_time_ns is its only clock. Unless decoder is null, it is as in
/// twinrender_client_connect_with_async_decoder().
twinrender_result twinrender_client_connect_with_host(const twinrender_settings* settings, const twinrender_host* host,
                                                      const twinrender_async_decoder* decoder,
                                                      twinrender_client** client);
/// Passes a datagram from any edge and any open flow. One that is not authentic only counts in twinrender_status.
twinrender_result twinrender_client_receive_datagram(twinrender_client* client, const uint8_t* data, size_t size);
/// Handles the expired timers, and decodes or compares at most one frame. Sets *deadline_ns to the time at which to
/// call it again, which is not in the future while work remains, and INT64_MAX once the handle has ended. Any other
/// call may advance that deadline, so call this one last before waiting.
twinrender_result twinrender_client_process(twinrender_client* client, int64_t* deadline_ns);

#ifdef __cplusplus
}
#endif
// NOLINTEND(modernize-use-using, readability-identifier-naming)

#endif
