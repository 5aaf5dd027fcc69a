#include "cli/interrupt_notice.h"

#include <unistd.h>

#include <csignal>
#include <initializer_list>
#include <tuple>

namespace twinrender {
namespace {

void print_notice(int signal_number) {
  for (const std::string_view text :
       std::initializer_list<std::string_view>{"\nInterrupted. ", unknown_outcome_text, ".\n"}) {
    std::ignore = write(STDERR_FILENO, text.data(), text.size());
  }
  std::ignore = std::raise(signal_number);
}

}  // namespace

void install_interrupt_notice() {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action{};
    sigaction(signal_number, nullptr, &action);
    if (action.sa_handler == SIG_DFL) {
      action.sa_handler = print_notice;
      action.sa_flags = static_cast<int>(SA_RESETHAND);
      sigaction(signal_number, &action, nullptr);
    }
  }
}

}  // namespace twinrender
