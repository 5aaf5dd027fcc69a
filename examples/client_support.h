// What the example clients share: errors, the refresh timer and the command line. It needs POSIX.1-2008.
#ifndef CLIENT_SUPPORT_H
#define CLIENT_SUPPORT_H

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <twinrender/client.h>

static const int64_t ns_per_s = 1000000000;

static inline void exit_unless(bool condition, const char* message) {
  if (!condition) {
    // NOLINTNEXTLINE(clang-analyzer-security.insecureAPI.*): glibc has no fprintf_s().
    fprintf(stderr, "error: %s\n", message);
    exit(EXIT_FAILURE);  // NOLINT(concurrency-mt-unsafe): only one thread calls it.
  }
}

/// Returns false for TWINRENDER_EMPTY.
static inline bool check_result(twinrender_result result) {
  exit_unless(result >= 0, twinrender_describe_result(result));
  return result == TWINRENDER_OK;
}

static inline int64_t get_time_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * ns_per_s + now.tv_nsec;
}

static inline int64_t get_next_refresh_ns(int refresh_rate_hz) {
  const int64_t interval_ns = ns_per_s / refresh_rate_hz;
  return (get_time_ns() / interval_ns + 1) * interval_ns;
}

/// Stands for xrWaitFrame(): sleeps until drawing_time_ns before the next refresh, and returns its display time.
static inline int64_t wait_for_refresh(int refresh_rate_hz, int64_t drawing_time_ns) {
  const int64_t wake_ns = get_next_refresh_ns(refresh_rate_hz);
  const struct timespec wake_time = {wake_ns / ns_per_s, wake_ns % ns_per_s};
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &wake_time, NULL);
  return wake_ns + drawing_time_ns;
}

/// The arguments are the output of `token issue`, then the values that `client-settings` prints. The result points into
/// argv and *sites, which the caller frees.
static inline twinrender_settings parse_settings(int argc, char** argv, twinrender_site** sites) {
  enum { first_site_argument = 7, site_argument_count = 4 };
  exit_unless(argc > first_site_argument && (argc - first_site_argument) % site_argument_count == 0,
              "expected the arguments CREDENTIALS COMPATIBILITY_ID WIDTH HEIGHT HAS_ALPHA CODEC, and then "
              "SITE_ID LATITUDE LONGITUDE ADDRESS for each site");
  const size_t site_count = (argc - first_site_argument) / site_argument_count;
  *sites = calloc(site_count, sizeof **sites);
  exit_unless(*sites != NULL, "cannot allocate the sites");
  for (size_t index = 0; index < site_count; ++index) {
    char** values = &argv[first_site_argument + site_argument_count * index];
    (*sites)[index] = (twinrender_site){values[0], strtod(values[1], NULL), strtod(values[2], NULL), values[3]};
  }
  return (twinrender_settings){
      .credentials = argv[1],
      .sites = *sites,
      .site_count = site_count,
      .compatibility_id = strtoull(argv[2], NULL, 10),
      .frame_format = {strtoul(argv[3], NULL, 10), strtoul(argv[4], NULL, 10), strcmp(argv[5], "true") == 0},
      .codec = argv[6]};
}

#endif
