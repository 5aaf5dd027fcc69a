// The program with the stand-in game, and the commands and events of audited_game.h.
#include "backend/audited_game.h"
#include "creatures/creatures_game.h"
#include "twinrender/command_line.h"

int main(int argc, char** argv) {
  return twinrender::run_command_line(argc, argv, twinrender::AuditedGame(*twinrender::create_creatures_game()));
}
