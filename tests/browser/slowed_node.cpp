// The program with the stand-in game, on clocks that run TWINRENDER_SLOWDOWN_FACTOR times slower. The functions below
// take precedence over the C library's. They divide every time by that factor, and multiply every timeout and deadline.
#include <dlfcn.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstdint>
#include <cstdlib>
#include <future>

#include "creatures/creatures_game.h"
#include "twinrender/command_line.h"

namespace {

constexpr std::int64_t ns_per_s = 1'000'000'000;

std::int64_t get_slowdown_factor() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment
  static const char* const text = std::getenv("TWINRENDER_SLOWDOWN_FACTOR");
  return text != nullptr ? std::max<std::int64_t>(std::strtol(text, nullptr, 10), 1) : 1;
}

timespec to_real_time(const timespec& time) {
  const std::int64_t ns = time.tv_nsec * get_slowdown_factor();
  return {time.tv_sec * get_slowdown_factor() + ns / ns_per_s, ns % ns_per_s};
}

int to_real_timeout_ms(int timeout_ms) {
  return static_cast<int>(std::clamp<std::int64_t>(timeout_ms * get_slowdown_factor(), -1, INT_MAX));
}

/// Returns the C library's function of that name, which function replaces.
template <auto function>
auto find_original(const char* name) {
  static const auto original = reinterpret_cast<decltype(function)>(dlsym(RTLD_NEXT, name));
  return original;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the library's names are reserved
extern "C" {

int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  const int result = find_original<clock_gettime>("clock_gettime")(clock_id, time);
  const std::int64_t factor = get_slowdown_factor();
  *time = {time->tv_sec / factor, (time->tv_sec % factor * ns_per_s + time->tv_nsec) / factor};
  return result;
}

time_t time(time_t* result) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  return result != nullptr ? *result = now.tv_sec : now.tv_sec;
}

int gettimeofday(timeval* result, void* /*time_zone*/) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  *result = {now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

int poll(pollfd* descriptors, nfds_t count, int timeout_ms) {
  return find_original<poll>("poll")(descriptors, count, to_real_timeout_ms(timeout_ms));
}

int ppoll(pollfd* descriptors, nfds_t count, const timespec* timeout, const sigset_t* signals) {
  const timespec real_timeout = to_real_time(timeout != nullptr ? *timeout : timespec{});
  return find_original<ppoll>("ppoll")(descriptors, count, timeout != nullptr ? &real_timeout : nullptr, signals);
}

int epoll_wait(int descriptor, epoll_event* events, int count, int timeout_ms) {
  return find_original<epoll_wait>("epoll_wait")(descriptor, events, count, to_real_timeout_ms(timeout_ms));
}

int nanosleep(const timespec* duration, timespec* /*remainder*/) {
  const timespec real_duration = to_real_time(*duration);
  return find_original<nanosleep>("nanosleep")(&real_duration, nullptr);
}

int timerfd_settime(int descriptor, int flags, const itimerspec* timer, itimerspec* previous) noexcept {
  const itimerspec real_timer{to_real_time(timer->it_interval), to_real_time(timer->it_value)};
  return find_original<timerfd_settime>("timerfd_settime")(descriptor, flags, &real_timer, previous);
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock_id,
                           const timespec* deadline) {
  const timespec real_deadline = to_real_time(*deadline);
  return find_original<pthread_cond_clockwait>("pthread_cond_clockwait")(condition, mutex, clock_id, &real_deadline);
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

// The timed waits of std::future call this function of the C++ library.
bool std::__atomic_futex_unsigned_base::_M_futex_wait_until_steady(unsigned* address, unsigned value, bool has_timeout,
                                                                   chrono::seconds seconds, chrono::nanoseconds ns) {
  const timespec deadline = to_real_time({seconds.count(), ns.count()});
  return syscall(SYS_futex, address, FUTEX_WAIT_BITSET, value, has_timeout ? &deadline : nullptr, nullptr,
                 FUTEX_BITSET_MATCH_ANY) == 0 ||
         errno != ETIMEDOUT;
}

int main(int argc, char** argv) {
  return twinrender::run_command_line(argc, argv, *twinrender::create_creatures_game());
}
