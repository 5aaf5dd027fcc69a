# The sanitizer build did not link

- **Found by** a model that tested the checker, runner and simulator independently.
- **Symptom.** `cmake --build build/asan` failed at `desktop_view_test`.
- **Cause.** The program has only C sources, so CMake linked it with the C driver, which omits the C++ part of UBSan's
  runtime that the client library needs.
- **Fix.** The target is linked as C++.
- **Tests.** `cmake --build build/asan --target desktop_view_test`, which CI does not run.
- **Cost.** None.
