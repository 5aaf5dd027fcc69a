// The program with the stand-in game, and the commands and events of audited_game.h. TEST_COMPATIBILITY_IDS="MIN MAX"
// replaces the ids that its edges accept.
#include <sstream>

#include "backend/audited_game.h"
#include "creatures/creatures_game.h"
#include "twinrender/command_line.h"

namespace twinrender {
namespace {

class VersionedGame final : public AuditedGame {
 public:
  explicit VersionedGame(const Game& game) : AuditedGame(game), profile_(game.get_profile()) {
    if (const char* ids = std::getenv("TEST_COMPATIBILITY_IDS")) {  // NOLINT(concurrency-mt-unsafe): no thread runs yet
      std::istringstream(ids) >> profile_.compatibility_id_min >> profile_.compatibility_id;
    }
  }

  [[nodiscard]] const GameProfile& get_profile() const override { return profile_; }
  [[nodiscard]] std::unique_ptr<Game> create_scaled_game(std::uint32_t frame_scale) const override {
    return get_game().create_scaled_game(frame_scale);
  }

 private:
  GameProfile profile_;
};

}  // namespace
}  // namespace twinrender

int main(int argc, char** argv) {
  return twinrender::run_command_line(argc, argv, twinrender::VersionedGame(*twinrender::create_creatures_game()));
}
