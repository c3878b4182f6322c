# shellcheck shell=bash
# Sourced by the other scripts. It moves to the repository's root.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

export KEEL_BUILD_DIR=${KEEL_BUILD_DIR:-$PWD/build}
cores=$(nproc)
# A compiler or clang-tidy can take over 1 GiB.
compile_jobs=$(awk -v cores="$cores" \
  '/^MemAvailable/ { fit = int($2 / 1500000); print (fit < 1 ? 1 : fit < cores ? fit : cores) }' /proc/meminfo)
compile_jobs=${KEEL_JOBS:-$compile_jobs}

# All of a user's checkouts share one cache, beside ccache's. A user who has no home keeps both in the build folder.
export XDG_CACHE_HOME=${XDG_CACHE_HOME:-~/.cache}
mkdir -p "$XDG_CACHE_HOME" 2>/dev/null && [[ -w $XDG_CACHE_HOME ]] || XDG_CACHE_HOME=$KEEL_BUILD_DIR/cache
cache=$XDG_CACHE_HOME/keel
export cores compile_jobs cache
