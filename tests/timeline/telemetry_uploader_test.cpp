#include "daemon/telemetry/telemetry_uploader.h"

#include <gmock/gmock.h>

#include <set>

namespace twinrender {
namespace {

using testing::ElementsAre;

class TelemetryUploaderTest : public testing::Test {
 protected:
  /// Returns the connections that got the upload.
  std::vector<ConnectionId> upload_report(ReportSequence sequence) {
    uploader.send_upload(now, 1h, {{{{.report = {.sequence = sequence}}}, 0, stored_sequence}}, std::nullopt);
    return std::exchange(target_ids_, {});
  }
  void acknowledge_upload(ConnectionId id, std::uint64_t number) {
    uploader.handle_message(id, encode_message(TelemetryAcknowledgement{number}));
  }

  TimePoint now{100s};
  std::set<ConnectionId> open_ids{0, 1, 2};
  std::shared_ptr<std::atomic<ReportSequence>> stored_sequence = std::make_shared<std::atomic<ReportSequence>>();
  TelemetryUploader uploader{3, [this](ConnectionId id, const Bytes&) {
                               if (open_ids.contains(id)) {
                                 target_ids_.push_back(id);
                               }
                               return open_ids.contains(id);
                             }};

 private:
  std::vector<ConnectionId> target_ids_;
};

TEST_F(TelemetryUploaderTest, only_an_acknowledgement_confirms_a_report) {
  EXPECT_THAT(upload_report(4), ElementsAre(0, 1));
  open_ids = {2};
  EXPECT_THAT(upload_report(5), ElementsAre(2));
  EXPECT_EQ(*stored_sequence, 0);
  acknowledge_upload(1, 1);
  EXPECT_EQ(*stored_sequence, 4);
}

TEST_F(TelemetryUploaderTest, a_silent_node_is_replaced_until_it_catches_up) {
  upload_report(1);
  acknowledge_upload(1, 1);
  now += 3s;
  EXPECT_THAT(upload_report(2), ElementsAre(1, 2));
  acknowledge_upload(0, 1);
  EXPECT_THAT(upload_report(3), ElementsAre(0, 1));
}

}  // namespace
}  // namespace twinrender
