# shellcheck shell=bash
# Sourced by the other scripts: changes to the repository root and defines the installation and build steps.

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

readonly raft_version=0.22.1

run_as_root() {
  if ((EUID == 0)); then
    "$@"
  else
    sudo "$@"
  fi
}

run_apt_get() {
  run_as_root env DEBIAN_FRONTEND=noninteractive apt-get --yes -qq --no-install-recommends "$@"
}

# Prints the version of the package $1, or nothing if it is not installed.
get_installed_version() {
  { dpkg-query --show --showformat '${db:Status-Status} ${Version}\n' "$1" 2>/dev/null || true; } |
    sed -n 's/^installed //p'
}

# Prints the URIs from which the system takes Debian 12. It requires package lists.
list_bookworm_mirrors() {
  # shellcheck disable=SC2016  # apt-get expands $(REPO_URI).
  apt-get indextargets --format '$(REPO_URI)' 'Codename: bookworm' 'Label: Debian' | sort --unique
}

# Debian 12 has libraft 0.15, which lacks safety fixes and raft_step().
install_raft() {
  if [[ "$(get_installed_version libraft-dev)" == "$raft_version"* ]]; then
    return
  fi
  echo "Installing libraft $raft_version from bookworm-backports"
  run_apt_get update
  if ! apt-get indextargets | grep --line-regexp 'Codename: bookworm-backports' >/dev/null; then
    local mirror
    mirror=$(list_bookworm_mirrors | sed -n 1p)
    if [[ -z "$mirror" ]]; then
      echo "error: the APT sources name no mirror of Debian 12 (bookworm)" >&2
      exit 1
    fi
    echo "deb $mirror bookworm-backports main" |
      run_as_root tee /etc/apt/sources.list.d/bookworm-backports.list >/dev/null
    run_apt_get update
  fi
  run_apt_get install libraft-dev/bookworm-backports libraft0/bookworm-backports
}

# Installs libraft and the missing packages of the list files in the arguments, which have one name per line.
# A name with the suffix :amd64 applies to that architecture only.
install_dependencies() {
  local packages package missing_packages=()
  packages=$(grep --no-filename --invert-match --extended-regexp '^\s*(#|$)' "$@")
  while read -r package; do
    if [[ "$package" == *:* && "${package#*:}" != "$(dpkg --print-architecture)" ]]; then
      continue
    fi
    if [[ -z "$(get_installed_version "$package")" ]]; then
      missing_packages+=("$package")
    fi
  done <<<"$packages"
  if ((${#missing_packages[@]} > 0)); then
    echo "Installing ${missing_packages[*]}"
    run_apt_get update
    run_apt_get install "${missing_packages[@]}"
  fi
  install_raft
}

# Configures build/release with TWINRENDER_BUILD_TESTS=$1.
configure_build() {
  cmake --preset release --log-level=WARNING "-DTWINRENDER_BUILD_TESTS=$1"
}

# Builds the targets in the arguments with one compiler process per core.
build_targets() {
  cmake --build build/release --parallel "$(nproc)" --target "$@"
}

# Exits if the directory $1 exists. Otherwise it changes to a scratch directory, which the script's exit removes, and
# sets apt_options for package lists there. The script ends by renaming its result to $1.
start_download() {
  if [[ -d "$1" ]]; then
    exit 0
  fi
  mkdir --parents build
  scratch_directory=$(mktemp --directory "$1.XXXXXX")
  trap 'rm -rf "$scratch_directory"' EXIT
  cd "$scratch_directory"
  mkdir --parents lists/partial root
  # shellcheck disable=SC2034  # The caller uses it.
  apt_options=(-qq -o "APT::Sandbox::User=$(whoami)" -o "Dir::State::Lists=$PWD/lists" -o Dir::State::status=/dev/null
    -o "Dir::Cache=$PWD")
}

# Adds build/emscripten to the PATH, and returns whether that then has Emscripten and npm.
find_emscripten() {
  export PATH=$PATH:$PWD/build/emscripten/bin
  command -v emcmake >/dev/null && command -v npm >/dev/null
}

# Exits with 77, which ctest reports as a skip, unless find_emscripten succeeds.
require_emscripten() {
  if ! find_emscripten; then
    echo "Skipping the WebAssembly client, which needs micromamba, or emcmake and npm in the PATH. See docs/browser.md."
    exit 77
  fi
}

# Installs the development dependencies of browser/, unless they are as new as its lock file.
install_npm_packages() {
  flock browser bash -c 'cd browser && { [[ node_modules/.package-lock.json -nt package-lock.json ]] ||
    npm ci --no-audit --no-fund --loglevel=error; }'
}
