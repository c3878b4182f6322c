#include "net/names.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <map>
#include <mutex>
#include <thread>

#include "net/timer.h"

namespace keel {
namespace {

Result<NameLookup::Addresses> ask(const std::string& name) {
  using boost::asio::ip::tcp;
  NameLookup::Addresses addresses;
  try {
    boost::asio::io_context context;
    for (const auto& found : tcp::resolver(context).resolve(name, "0", tcp::resolver::numeric_service))
      addresses.push_back(found.endpoint().address());
  } catch (const boost::system::system_error& error) {
    return fail(Errc::unavailable, "{}", error.code().message());
  }
  return addresses;
}

}  // namespace

struct NameLookup::Name {
  // Never destroyed, since a look-up may outlast main.
  static Name& of(const std::string& text) {
    static std::mutex mutex;
    static auto& all = *new std::map<std::string, Name>;  // NOLINT(*-non-const-global-variables)
    const std::scoped_lock lock(mutex);
    return all[text];
  }

  void put_demoted_last() {
    std::erase_if(demoted, [this](const auto& address) { return std::erase(last, address) == 0; });
    last.insert(last.end(), demoted.begin(), demoted.end());
  }

  void begin_renewal(const std::string& text) {
    if (!std::exchange(asking, true)) std::thread(&Name::renew, this, text).detach();
  }

  void renew(const std::string& text) {
    const Result<Addresses> found = ask(text);
    const std::scoped_lock lock(mutex);
    asking = false;
    if (found) last = *found;
    put_demoted_last();
    for (const auto& [lookup, tell] : std::exchange(waiting, {})) tell(found);
  }

  std::mutex mutex;
  Addresses last;
  Addresses demoted;  // The latest is last.
  bool asking = false;
  std::map<const NameLookup*, Callback<Addresses>> waiting;
};

NameLookup::NameLookup(const Executor& executor, const std::string& name, Callback<Addresses> done)
    : name_(Name::of(name)) {
  const auto tell = [executor, done = std::move(done)](const Result<Addresses>& found) {
    run_soon(executor, [done, found] { done(found); });
  };
  const std::scoped_lock lock(name_.mutex);
  if (name_.last.empty()) {
    name_.waiting[this] = tell;
  } else {
    tell(name_.last);
  }
  name_.begin_renewal(name);
}

void NameLookup::prepare(const std::string& name) {
  boost::system::error_code not_literal;
  boost::asio::ip::make_address(name, not_literal);
  if (!not_literal) return;
  Name& known = Name::of(name);
  const std::scoped_lock lock(known.mutex);
  known.begin_renewal(name);
}

bool NameLookup::demote(const std::string& name, const boost::asio::ip::address& address) {
  Name& known = Name::of(name);
  const std::scoped_lock lock(known.mutex);
  std::erase(known.demoted, address);
  known.demoted.push_back(address);
  known.put_demoted_last();
  return !known.last.empty();
}

NameLookup::~NameLookup() {
  const std::scoped_lock lock(name_.mutex);
  name_.waiting.erase(this);
}

}  // namespace keel
