#pragma once

#include <gmock/gmock.h>

#include <fstream>

#include "protocol/errors.h"
#include "support/temporary_directory.h"

namespace twinrender {

class InputFilesTest : public testing::Test {
 protected:
  [[nodiscard]] std::filesystem::path get_path(std::string_view name) const { return directory_.get_path() / name; }

  std::filesystem::path write_file(std::string_view name, std::string_view content) {
    std::ofstream(get_path(name), std::ios::binary) << content;
    return get_path(name);
  }

 private:
  TemporaryDirectory directory_;
};

inline auto throws_input_error(const std::string& message_part) {
  return testing::ThrowsMessage<InputError>(testing::HasSubstr(message_part));
}

}  // namespace twinrender
