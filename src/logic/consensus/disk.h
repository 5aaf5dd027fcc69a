#pragma once

#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "logic/byte_rope.h"

namespace twinrender {

/// The data directory cannot be read or written, for example because the disk is full. The node must stop.
class DiskError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The operations of one queue run in submission order. The queues do not wait for each other.
enum class DiskQueue : std::uint8_t { log, background };
inline constexpr std::size_t disk_queue_count = 2;

/// The names of the log's files start with this, and ascend with time.
inline constexpr std::string_view log_segment_prefix = "log-";
/// The size at which the log starts a new file, and therefore the size that a Disk should preallocate.
inline constexpr std::size_t log_segment_size = std::size_t{16} << 20U;
/// A file written by AppendToFile either ends after its data, or continues with this many zeros and then any bytes.
inline constexpr std::size_t append_padding_size = 16;

/// Appends to the file that the previous AppendToFile named, or else creates the file. Only for DiskQueue::log.
/// A power loss before the completion leaves any subset of the bytes.
struct AppendToFile {
  std::string name;
  Bytes data;
};

/// Creates or replaces a file atomically.
struct ReplaceFile {
  std::string name;
  ByteRope data;
  /// Lets the disk append bytes with which Disk::is_copied_file() tells this file from its copies.
  bool has_origin_stamp = false;
};

/// It follows the durable completion of the queue's earlier operations. The file may reappear after a power loss.
struct RemoveFile {
  std::string name;
};

/// Frees a file's space beyond size, if it is longer. The space may reappear after a power loss.
struct TruncateFile {
  std::string name;
  std::size_t size = 0;
};

using DiskOperation = std::variant<AppendToFile, ReplaceFile, RemoveFile, TruncateFile>;

struct DiskCompletion {
  DiskQueue queue = DiskQueue::log;
  /// The operations of the queue up to this sequence are durable, unless error is set.
  std::uint64_t sequence = 0;
  /// Empty on success. After an error the queue completes nothing more, and Consensus throws DiskError.
  std::string error;
};

/// A logic node's data directory. The host passes each DiskCompletion to the node, in order, and never from inside
/// submit_operation().
class Disk {
 public:
  virtual ~Disk() = default;

  /// Returns the names in ascending order. Like read_file(), it blocks and is only for use before the first operation.
  [[nodiscard]] virtual std::vector<std::string> list_files() const = 0;
  /// The returned contents are durable.
  [[nodiscard]] virtual Bytes read_file(const std::string& name) const = 0;
  /// Returns whether the file was written with has_origin_stamp and has been copied since. It blocks, like read_file().
  [[nodiscard]] virtual bool is_copied_file(const std::string& /*name*/) const { return false; }
  /// Returns a number that no player or backend can predict.
  [[nodiscard]] virtual std::uint64_t generate_secret() = 0;
  /// Moves all files into a new subdirectory, which list_files() omits. If that is interrupted, last_name remains
  /// unless all others have moved. It blocks, like read_file().
  virtual void archive_files(const std::string& subdirectory_name, const std::string& last_name) = 0;
  /// Never blocks. sequence is unique, and increases with each call for one queue.
  virtual void submit_operation(DiskQueue queue, std::uint64_t sequence, DiskOperation operation) = 0;
};

}  // namespace twinrender
