// Usage: twinrender_fuzzer --TARGET CORPUS_DIRECTORY|INPUT_FILE [libFuzzer flags]
// It first writes the target's seeds to CORPUS_DIRECTORY. Without a valid target it lists their names.
#include <fmt/core.h>

#include <filesystem>
#include <fstream>

#include "fuzz/fuzz_target.h"

namespace {

twinrender::FuzzTarget selected_target;

void write_seeds(const std::filesystem::path& corpus_directory) {
  std::size_t index = 0;
  for (const twinrender::Bytes& seed : selected_target.create_seeds()) {
    std::ofstream(corpus_directory / fmt::format("seed-{}", index++), std::ios::binary)
        .write(reinterpret_cast<const char*>(seed.data()), std::ssize(seed));
  }
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): libFuzzer names these functions.
extern "C" int LLVMFuzzerInitialize(const int* argument_count, char*** arguments) {
  const std::vector<twinrender::FuzzTarget> targets = twinrender::list_fuzz_targets();
  for (const twinrender::FuzzTarget& target : targets) {
    if (*argument_count > 2 && (*arguments)[1] == fmt::format("--{}", target.name)) {
      selected_target = target;
      write_seeds((*arguments)[2]);
      return 0;
    }
  }
  for (const twinrender::FuzzTarget& target : targets) {
    fmt::print("{}\n", target.name);
  }
  std::exit(*argument_count == 1 ? 0 : 2);  // NOLINT(concurrency-mt-unsafe): no other thread exists yet.
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  selected_target.run_input({data, size});
  return 0;
}
// NOLINTEND(readability-identifier-naming)
