# shellcheck shell=bash
# Sourced by the other scripts. It moves to the repository's root.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

export KEEL_BUILD_DIR=${KEEL_BUILD_DIR:-$PWD/build}
cores=$(nproc)
# A compiler or clang-tidy can take over 1 GiB.
compile_jobs=$(awk -v cores="$cores" \
  '/^MemAvailable/ { fit = int($2 / 1500000); print (fit < 1 ? 1 : fit < cores ? fit : cores) }' /proc/meminfo)
export cores compile_jobs
