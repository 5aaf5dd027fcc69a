#!/usr/bin/env bash
# Installs the missing Debian 12 packages and runs the formatter's check and every linter.
# The arguments limit clang-tidy to the paths that match one of these regular expressions, for example:
# scripts/lint.sh src/edge/ tests/edge/. The option --analyzer adds the slow checks.

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

# Prints the null-terminated paths of the source files whose names match the extended regular expression $1.
list_files() {
  find . \( -path ./build -o -path ./out -o -path ./.git -o -name node_modules \) -prune -o \
    -type f -regextype posix-extended -regex ".*/($1)" -print0 | sort --zero-terminated
}

install_dependencies scripts/packages.txt scripts/test-packages.txt
configure_build ON

echo "clang-format"
list_files '.*\.(c|cpp|h)' | xargs --null clang-format-19 --dry-run --Werror

echo "layering"
# cmake/layering.cmake checks the targets' include directories, which these paths would bypass.
if grep --recursive --line-number --extended-regexp '^#include ["<](/|.*\.\./)' src include; then
  echo "error: src/ and include/ must name each header relative to an include directory" >&2
  exit 1
fi

echo "shellcheck"
list_files '.*\.sh' | xargs --null shellcheck --external-sources .ci/run

echo "flake8 and mypy"
list_files '.*\.py' | xargs --null --no-run-if-empty /usr/bin/python3 -m flake8 --max-line-length 120
list_files '.*\.py' | xargs --null --no-run-if-empty /usr/bin/python3 -m mypy --strict

if command -v npm >/dev/null; then
  echo "tsc, eslint and prettier"
  install_npm_packages
  npm --prefix browser --silent run lint
else
  echo "Skipping tsc, eslint and prettier, which need npm"
fi

echo "clang-tidy"
scripts/clang_tidy.py build/release "$@"
