#pragma once

#include <string_view>

namespace twinrender {

/// Opens /dev/null on each closed descriptor from 0 to 2, so that no file or socket receives that stream's text.
/// Writes to a closed standard output still fail.
void reserve_standard_descriptors();

/// Throws std::runtime_error if this or any earlier write to standard output has failed.
void flush_standard_output();

/// Writes text to standard error. A failure or a reader that stalls for 2 s loses the text, and does not delay the
/// exit.
void write_exit_message(std::string_view text);

}  // namespace twinrender
