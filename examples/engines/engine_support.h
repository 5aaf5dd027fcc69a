// The error handling of the example engines. The edge logs the end of a failed engine's output.
#ifndef ENGINE_SUPPORT_H
#define ENGINE_SUPPORT_H

#include <stdio.h>
#include <stdlib.h>
#include <twinrender/engine.h>

static inline void exit_unless(bool condition, const char* message) {
  if (!condition) {
    fputs(message, stderr);
    _Exit(EXIT_FAILURE);
  }
}

static inline twinrender_engine* connect_engine(void) {
  twinrender_engine* engine = NULL;
  exit_unless(twinrender_engine_connect(&engine) == TWINRENDER_OK,
              "this program must be started by an edge of a compatible release, and a launcher between the two must "
              "pass on the descriptors 20 and 21\n");
  return engine;
}

/// Returns false once the edge has ended the connection.
static inline bool wait_for_request(twinrender_engine* engine, twinrender_request* request) {
  twinrender_result result = TWINRENDER_EMPTY;
  while (result == TWINRENDER_EMPTY) {
    result = twinrender_engine_receive_request(engine, -1, request);
  }
  return result == TWINRENDER_OK;
}

#endif
