#include "daemon/build_id.h"

#include <fmt/format.h>
#include <link.h>
#include <sys/auxv.h>

#include <cstring>

#include "protocol/sha256.h"

namespace twinrender {
namespace {

ByteView find_build_id_note(ByteView notes, std::size_t alignment) {
  const auto align_offset = [=](std::size_t offset) { return (offset + alignment - 1) / alignment * alignment; };
  for (ElfW(Nhdr) header{}; notes.size() >= sizeof header;) {
    std::memcpy(&header, notes.data(), sizeof header);
    const std::size_t data_offset = align_offset(sizeof header + header.n_namesz);
    if (data_offset + header.n_descsz > notes.size()) {
      break;
    }
    if (header.n_type == NT_GNU_BUILD_ID && header.n_namesz == sizeof ELF_NOTE_GNU &&
        std::memcmp(&notes[sizeof header], ELF_NOTE_GNU, sizeof ELF_NOTE_GNU) == 0) {
      return notes.subspan(data_offset, header.n_descsz);
    }
    notes = notes.subspan(std::min(align_offset(data_offset + header.n_descsz), notes.size()));
  }
  return {};
}

/// A callback of dl_iterate_phdr(), which ends the iteration at an object without a build id.
int append_build_id(dl_phdr_info* object, std::size_t /*size*/, void* ids) {
  if (object->dlpi_addr != 0 && object->dlpi_addr == getauxval(AT_SYSINFO_EHDR)) {
    return 0;  // The vDSO belongs to the kernel.
  }
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_NOTE) {
      continue;
    }
    // NOLINTNEXTLINE(performance-no-int-to-ptr): ELF stores addresses as integers
    const auto* notes = reinterpret_cast<const std::uint8_t*>(object->dlpi_addr + segment.p_vaddr);
    if (const ByteView id = find_build_id_note({notes, segment.p_memsz}, segment.p_align == 8 ? 8 : 4); !id.empty()) {
      std::ranges::copy(id, std::back_inserter(*static_cast<Bytes*>(ids)));
      return 0;
    }
  }
  return 1;
}

}  // namespace

std::string compute_build_id() {
  Bytes ids;
  return dl_iterate_phdr(append_build_id, &ids) == 0 ? fmt::format("{:02x}", fmt::join(compute_sha256({ids}), "")) : "";
}

}  // namespace twinrender
