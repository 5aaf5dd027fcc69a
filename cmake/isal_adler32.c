// ISA-L 2.30 defines adler32_base() with a 32-bit length and calls it with a 64-bit one, which WebAssembly rejects.
// source_dependencies.cmake redirects that call here.
#include <stdint.h>

uint32_t adler32_base(uint32_t checksum, uint8_t* data, uint32_t size);

uint32_t compute_adler32(uint32_t checksum, const uint8_t* data, uint64_t size) {
  return adler32_base(checksum, (uint8_t*)data, (uint32_t)size);
}
