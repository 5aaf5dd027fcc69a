#include "fake_name_service.h"

#include <dlfcn.h>
#include <netdb.h>

#include <string_view>
#include <thread>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the library's names are reserved
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** results) {
  static const auto resolve_host = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  const std::string_view name = host != nullptr ? host : "";
  if (!name.ends_with(".test")) {
    return resolve_host(host, service, hints, results);
  }
  while (name == "slow.test" && twinrender::FakeNameService::is_blocked) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  if (name == "slow.test" || name == "fast.test") {
    return resolve_host("127.0.0.1", service, hints, results);
  }
  return name == "failing.test" ? EAI_AGAIN : EAI_NONAME;
}
