#include "bench/floor.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <cstring>
#include <thread>

#include "bench/clocks.h"
#include "bench/latency.h"
#include "os/descriptor.h"

namespace keel::bench {
namespace {

using boost::asio::ip::tcp;

constexpr size_t kBlock = 4096;
constexpr size_t kRounds = 500;
constexpr Duration kGap = 500us;  // So that each round wakes a sleeping thread, as an instruction does.
constexpr Duration kLongest = 2s;

bool write_durably(int file, size_t block) {
  alignas(kBlock) static const std::array<char, kBlock> kData{1};
  return pwrite(file, kData.data(), kBlock, static_cast<off_t>(block * kBlock)) == kBlock &&
         fdatasync(file) == 0;
}

// Blocks that are already written need no change of metadata, which is how a log is kept.
Result<Descriptor> open_prewritten(const std::filesystem::path& directory) {
  const std::string zeros(kRounds * kBlock, 0);
  Descriptor file(open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (!file || write(*file, zeros.data(), zeros.size()) != std::ssize(zeros) || fsync(*file) != 0)
    return fail(Errc::io, "cannot write in {}: {}", directory.string(), std::strerror(errno));
  fcntl(*file, F_SETFL, O_DIRECT);
  return file;
}

}  // namespace

Result<double> measure_floor(const std::filesystem::path& directory) {
  boost::asio::io_context context;
  tcp::acceptor acceptor(context, {boost::asio::ip::address_v4::loopback(), 0});
  tcp::socket client(context);
  client.connect(acceptor.local_endpoint());
  const Result<Descriptor> file = open_prewritten(directory);
  if (!file) return pass_on(file);

  std::jthread server([socket = acceptor.accept(), file = **file]() mutable {
    char byte = 0;
    boost::system::error_code error;
    for (size_t block = 0; socket.receive(boost::asio::buffer(&byte, 1), 0, error) == 1; ++block) {
      byte = write_durably(file, block) ? 1 : 0;
      socket.send(boost::asio::buffer(&byte, 1), 0, error);
    }
  });

  std::vector<double> times;
  char written = 1;
  for (const Time deadline = steady_now() + kLongest;
       times.size() < kRounds && written == 1 && steady_now() < deadline;) {
    std::this_thread::sleep_for(kGap);
    const Time start = steady_now();
    client.send(boost::asio::buffer(&written, 1));
    client.receive(boost::asio::buffer(&written, 1));
    times.push_back(to_ms(steady_now() - start));
  }
  client.close();
  if (written != 1) return fail(Errc::io, "a durable write in {} failed", directory.string());
  return percentile(times, 0.99).value_or(0);
}

}  // namespace keel::bench
