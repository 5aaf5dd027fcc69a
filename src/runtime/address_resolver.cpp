#include "runtime/address_resolver.h"

#include <thread>

#include "protocol/errors.h"
#include "protocol/time.h"

namespace twinrender {

AddressResolver::AddressResolver(std::string_view text) : text_(text) {
  try {
    if (const std::optional<Address> address = find_numeric_address(split_address(text))) {
      is_numeric_ = true;
      addresses_ = {*address};
    }
  } catch (const InputError& error) {
    // An invalid address in a stored membership makes only that member unreachable.
    error_ = error.what();
  }
}

void AddressResolver::poll_lookup() {
  if (lookup_.valid() && lookup_.wait_for(0s) == std::future_status::ready) {
    try {
      addresses_ = lookup_.get();
    } catch (const std::runtime_error& error) {
      error_ = error.what();
    }
  }
}

void AddressResolver::start_lookup() {
  if (!is_numeric_ && !lookup_.valid()) {
    std::packaged_task<std::vector<Address>()> task([text = text_] { return resolve_addresses(text); });
    lookup_ = task.get_future();
    std::thread(std::move(task)).detach();
  }
}

}  // namespace twinrender
