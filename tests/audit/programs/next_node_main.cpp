// The nodes of the next release of tests/upgrade. Their game has a second content version.
#include "audit_game.h"
#include "upgrade/node_commands.h"

int main(int argc, char** argv) {
  return twinrender::run_node_commands(argc, argv, twinrender::AuditGame(2));
}
