#include "simulator/trace.h"

#include <isa-l/crc64.h>

#include "protocol/time.h"

namespace twinrender {

void Trace::record_message(ByteView message) {
  hash_ = crc64_ecma_refl(hash_ + scheduler_.get_time().count(), message.data(), message.size());
}

void Trace::write_line(std::string_view text) {
  *log_stream_ << fmt::format("{:9.4f} {}\n", to_seconds(scheduler_.get_time() - origin_), text);
}

}  // namespace twinrender
