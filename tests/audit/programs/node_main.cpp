#include "audit_game.h"
#include "twinrender/command_line.h"

int main(int argc, char** argv) {
  return twinrender::run_command_line(argc, argv, twinrender::AuditGame(1));
}
