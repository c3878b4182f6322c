#pragma once

#include <boost/asio/any_io_executor.hpp>

namespace keel {

// That of an io_context which one thread runs. Unless its header says otherwise, an object that takes an
// executor is used on that thread alone (or while the context is not running), calls back on it, and is
// destroyed before the context.
using Executor = boost::asio::any_io_executor;

}  // namespace keel
