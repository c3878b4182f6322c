#pragma once

#include <utility>

#include "base/result.h"
#include "base/time.h"
#include "net/run_after.h"

namespace keel::host {

// A callback that runs `done` once: with its answer, or with `late` if none has come within `limit`.
template <class T>
Callback<T> with_deadline(const Executor& executor, Duration limit, const Error& late, Callback<T> done) {
  const auto finish = [pending = std::make_shared<Callback<T>>(std::move(done))](Result<T> result) {
    if (*pending) std::exchange(*pending, nullptr)(std::move(result));
  };
  run_after(executor, limit, [finish, late] { finish(tl::unexpected(late)); });
  return finish;
}

// The lease store may take two seconds to give up, which is too long for someone asking what is wrong.
inline const Error kStoreIsLate{Errc::unavailable, "the lease store does not answer"};

}  // namespace keel::host
