// A settlement service with no Keel library. ../README.md describes it.
#include <fcntl.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <charconv>
#include <fstream>
#include <map>
#include <mutex>
#include <regex>
#include <thread>

namespace {

namespace http = boost::beast::http;
using Tcp = boost::asio::ip::tcp;
using Request = http::request<http::string_body>;
using Response = http::response<http::string_body>;

constexpr unsigned kVersion = 11;

struct Account {
  std::mutex lock;
  int64_t balance = 0;  // 0 until the bank has the account.
};

// A file of balances. Without a journal, there is none.
class Book {
 public:
  explicit Book(const char* ending) {
    const char* journal = std::getenv("JOURNAL");  // NOLINT(concurrency-mt-unsafe): nothing sets any.
    if (journal == nullptr) return;
    path_ = std::string(journal) + ending;
    file_ = open(path_.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_DSYNC, 0600);
  }

  void record(const std::string& name, int64_t balance) const {
    const std::string line = name + ' ' + std::to_string(balance) + '\n';
    if (!path_.empty() && write(file_, line.data(), line.size()) != std::ssize(line))
      throw std::runtime_error("cannot write " + path_);
  }

  std::map<std::string, int64_t> last_balances() const {
    std::map<std::string, int64_t> last;
    if (path_.empty()) return last;
    std::ifstream lines(path_);
    for (std::string name; lines >> name;) lines >> last[name];
    return last;
  }

 private:
  std::string path_;
  int file_ = -1;
};

const Book kJournal("");
const Book kIntents(".intents");  // Has each balance before the bank is asked for it.
boost::asio::io_context io;
std::mutex accounts_lock;
std::map<std::string, std::shared_ptr<Account>> accounts;
std::atomic<uint64_t> last_swap;

// Asks the bank to change a balance. It waits for as long as the bank takes, so it need not try again.
Response swap(const std::string& name, int64_t from, int64_t to) {
  static const std::regex kUrl("http://([^:]+):([0-9]+)(/.*)");
  std::cmatch url;
  const char* text = std::getenv("KEEL_OUTLET_URL");  // NOLINT(concurrency-mt-unsafe): nothing sets any.
  if (text == nullptr || !std::regex_match(text, url, kUrl)) throw std::runtime_error("no KEEL_OUTLET_URL");

  Request request(http::verb::post, url.str(3), kVersion);
  request.body() = "number=" + std::to_string(++last_swap) + "&key=" + name + "&value=" + std::to_string(to);
  if (from != 0) request.body() += "&expected=" + std::to_string(from);
  request.prepare_payload();
  Tcp::socket outlet(io);
  outlet.connect({boost::asio::ip::make_address(url.str(1)), static_cast<uint16_t>(std::stoi(url.str(2)))});
  http::write(outlet, request);
  boost::beast::flat_buffer buffer;
  Response response;
  http::read(outlet, buffer, response);
  return response;
}

// A swap outlives the program that made it, so the bank may have credits that the journal lacks.
void settle_intents() {
  std::map<std::string, int64_t> recorded = kJournal.last_balances();
  for (const auto& [name, balance] : kIntents.last_balances()) {
    // No balance is negative, so the bank refuses this, and says what it holds.
    if (recorded[name] != balance && swap(name, -1, -1).body() == std::to_string(balance))
      kJournal.record(name, balance);
  }
}

std::shared_ptr<Account> account_of(const std::string& name) {
  const std::lock_guard guard(accounts_lock);
  return accounts.try_emplace(name, std::make_shared<Account>()).first->second;
}

Response credit(const std::string& instruction) {
  static const std::regex kInstruction("([a-zA-Z0-9]{1,64}) ([1-9][0-9]{0,8})");
  std::smatch words;
  if (!std::regex_match(instruction, words, kInstruction))
    return {http::status::bad_request, kVersion, "send ACCOUNT AMOUNT\n"};
  const int64_t amount = std::stoll(words[2]);
  const std::shared_ptr<Account> account = account_of(words[1]);
  const std::lock_guard guard(account->lock);
  for (int64_t& balance = account->balance;;) {
    kIntents.record(words[1], balance + amount);
    const Response outcome = swap(words[1], balance, balance + amount);
    if (outcome.result() == http::status::ok) {
      kJournal.record(words[1], balance += amount);
      return {http::status::ok, kVersion, std::to_string(balance) + '\n'};
    }
    const std::string& held = outcome.body();
    if (std::from_chars(held.data(), held.data() + held.size(), balance).ec != std::errc{})
      return {http::status::conflict, kVersion, "the bank holds no balance for this account\n"};
  }
}

Response balances() {
  std::unique_lock copying(accounts_lock);
  const auto all = accounts;
  copying.unlock();
  std::string lines;
  for (const auto& [name, account] : all) {
    const std::lock_guard guard(account->lock);
    lines += name + ' ' + std::to_string(account->balance) + '\n';
  }
  return {http::status::ok, kVersion, lines};
}

void serve(Tcp::socket client) {
  boost::beast::flat_buffer buffer;
  boost::beast::error_code error;
  Request request;
  http::read(client, buffer, request, error);
  if (error) return;
  Response response = request.target() == "/balances" ? balances() : credit(request.body());
  response.keep_alive(false);
  response.prepare_payload();
  http::write(client, response, error);
}

}  // namespace

int main() {
  Tcp::acceptor listener(io, {Tcp::v4(), 8080});
  settle_intents();
  for (;;) std::thread(serve, listener.accept()).detach();
}
