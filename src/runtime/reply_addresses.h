#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/address.h"

namespace twinrender {

/// Remembers the local address that each recent peer sent to. A stateful firewall drops a reply from any other one.
/// It holds at most two generations of peers, and a peer that sends within each generation stays.
class ReplyAddresses {
 public:
  using Ip = decltype(Address::ip);
  static constexpr std::size_t generation_size = 32'768;

  void record_destination(const Address& peer, const Ip& local_ip) {
    if (current_.size() == generation_size) {
      previous_.swap(current_);
      current_.clear();
    }
    current_.insert_or_assign({peer.ip, peer.port}, local_ip);
  }

  /// Returns null for an unknown peer.
  [[nodiscard]] const Ip* find_source(const Address& peer) const {
    for (const Generation* generation : {&current_, &previous_}) {
      if (const auto entry = generation->find({peer.ip, peer.port}); entry != generation->end()) {
        return &entry->second;
      }
    }
    return nullptr;
  }

 private:
  using Generation = absl::flat_hash_map<std::pair<Ip, std::uint16_t>, Ip>;

  Generation current_;
  Generation previous_;
};

}  // namespace twinrender
