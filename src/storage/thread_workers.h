#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <memory>

#include "storage/workers.h"

namespace keel::storage {

// Threads that start when first needed, and post their callbacks to `core`, whose context must outlive them.
std::unique_ptr<Workers> make_thread_workers(const boost::asio::any_io_executor& core);

}  // namespace keel::storage
