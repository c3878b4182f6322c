// Outside input gives an error value; only a broken invariant asserts.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

namespace keel {

enum class Errc : uint8_t {
  invalid,      // The request or file is malformed.
  not_found,    // There is no such VM, host or key.
  conflict,     // It contradicts the present state.
  too_old,      // An inbox number below the client's floor.
  too_large,    // Past a stated limit of size or count.
  busy,         // A queue or the cluster is full; nothing was done.
  forbidden,    // The caller's certificate does not allow it.
  fenced,       // A higher generation or token exists.
  unavailable,  // No quorum, or no connection; nothing was done.
  unknown,      // No answer: it may have taken effect, or may yet.
  corrupt,      // Stored data failed its checksum.
  io,           // The operating system refused.
  abandoned,    // A guest took the request, and ended or was replaced without replying.
  id_required,  // A request must give its VM's id, since the name has had an earlier VM.
};

// Tells apart errors of one code that a program treats differently. protocol/wire/reasons.h has them all.
struct Reason {
  std::string_view name;
};

struct Error {
  Errc code = Errc::invalid;
  std::string message;  // For people. No program branches on it.
  std::string reason;   // A Reason's name, perhaps of a later version, or empty.

  bool is(Reason candidate) const { return reason == candidate.name; }
};

template <class T = void>
using Result = tl::expected<T, Error>;

template <class T = void>
using Callback = std::function<void(Result<T>)>;

template <class... Args>
tl::unexpected<Error> fail(Errc code, fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

template <class... Args>
tl::unexpected<Error> fail(Errc code, Reason reason, fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(
      Error{code, fmt::format(format, std::forward<Args>(args)...), std::string(reason.name)});
}

// The same code and reason, in other words.
template <class... Args>
tl::unexpected<Error> reword(const Error& error, fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Error{error.code, fmt::format(format, std::forward<Args>(args)...), error.reason});
}

template <class T>
tl::unexpected<Error> pass_on(const Result<T>& failed) {
  return tl::unexpected(failed.error());
}

[[noreturn]] inline void invariant_broken(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: invariant broken: %s\n", file, line, condition);
  std::abort();
}

}  // namespace keel

// Checked in release builds too: stopping a host is safe, and going on may not be.
#define KEEL_ASSERT(condition) \
  ((condition) ? void() : ::keel::invariant_broken(#condition, __FILE__, __LINE__))
