// Scenarios for what a name leads to, and for who may use it: descriptors, listings, addresses and set-ID
// bits.
#include <arpa/inet.h>
#include <poll.h>
#include <semaphore.h>
#include <sys/un.h>

#include <fstream>

#include "native_files.h"
#include "native_processes.h"

namespace {

constexpr uid_t kUser = 1000;

int open_again(int descriptor, int flags) {
  return open(("/dev/fd/" + std::to_string(descriptor)).c_str(), flags, 0600);
}

void show_rest(int file) {
  std::array<char, 64> text{};
  show(text.data(), read(file, text.data(), text.size() - 1));
}

void reopened(uint64_t) {
  const Scratch scratch;
  const int book = open("book", O_CREAT | O_WRONLY, 0600);
  write(open("book", O_WRONLY), "debit ", 6);
  write(open_again(book, O_CREAT | O_WRONLY | O_APPEND), "credit", 6);
  show_rest(open_again(book, O_RDONLY));
  SHOW(lseek(book, 0, SEEK_CUR));
  SHOW(open_again(book, O_CREAT | O_EXCL | O_WRONLY));
  unlink("book");
  write(open_again(book, O_WRONLY | O_TRUNC), "new", 3);
  show_rest(open_again(book, O_RDONLY));

  std::array<int, 2> ends{};
  pipe(ends.data());
  const int reader = open_again(ends[0], O_RDONLY | O_NONBLOCK);
  const int writer = open_again(ends[0], O_WRONLY);
  if ((fcntl(reader, F_GETFL) & O_NONBLOCK) == 0) return;
  SHOW(fcntl(ends[0], F_GETFL) & O_NONBLOCK);
  for (const int end : ends) close(end);
  show_rest(reader);
  SHOW(write(writer, "row", 3));
  close(writer);
  for (int i = 0; i < 2; ++i) show_rest(reader);
  SHOW(open_again(socket(AF_UNIX, SOCK_STREAM, 0), O_RDWR));
}

// The folder has room before the listing's place, and each file is saved just before or after it is listed.
void listed_while_saved(uint64_t) {
  const Scratch scratch;
  const auto name = [](int account) { return "account-" + std::to_string(1000 + account); };
  const auto save = [&](int account) {
    close(creat("../draft", 0600));
    rename("../draft", name(account).c_str());
  };
  for (int account = 0; account < 500; ++account) save(account);
  for (int account = 0; account < 100; ++account) unlink(name(account).c_str());
  std::multiset<std::string> listed;
  const int folder = open(".", O_RDONLY);
  dirent64 entry{};
  for (int step = 0; getdents64(folder, &entry, 40) > 0; ++step) {
    listed.insert(entry.d_name);
    save(499 - step % 400);
  }
  for (int account = 100; account < 500; ++account) {
    if (listed.count(name(account)) != 1) show("not listed once", account);
  }
}

void as_user(const char* name, void (*work)()) {
  show_end_of(name, [work] {
    if (setgid(kUser) == 0 && setuid(kUser) == 0) work();
  });
}

void private_sockets(uint64_t) {
  const Scratch scratch;
  static constexpr sockaddr_un kName{AF_UNIX, "admin"};
  static const auto* const kAddress = reinterpret_cast<const sockaddr*>(&kName);
  for (const int type : {SOCK_STREAM, SOCK_DGRAM}) {
    const int server = socket(AF_UNIX, type, 0);
    SHOW(bind(server, kAddress, sizeof kName));
    listen(server, 9);
    for (const mode_t mode : {0755, 0602}) {
      chmod("admin", mode);
      as_user("user", [] {
        SHOW(connect(socket(AF_UNIX, SOCK_STREAM, 0), kAddress, sizeof kName));
        SHOW(sendto(socket(AF_UNIX, SOCK_DGRAM, 0), "x", 1, 0, kAddress, sizeof kName));
      });
    }
    unlink("admin");
  }
}

void set_ids(uint64_t) {
  const Scratch scratch;
  const auto after = [](auto change) {
    close(creat("tool", 0700));
    chmod("tool", 06777);
    change();
    struct stat status {};
    show_status(stat("tool", &status), status);
  };
  after([] { SHOW(chown("tool", 0, 0)); });
  after([] { SHOW(write(open("tool", O_WRONLY), "x", 1)); });
  after([] { as_user("write", [] { SHOW(write(open("tool", O_WRONLY), "x", 1)); }); });
  after([] { as_user("truncate", [] { SHOW(truncate("tool", 5)); }); });
  after([] { as_user("allocate", [] { SHOW(fallocate(open("tool", O_WRONLY), 0, 0, 5)); }); });
}

// An address from 127.0.0.1 on, or with 0 the wildcard.
struct Loopback : sockaddr_in {
  Loopback(uint32_t last, in_port_t port)
      : sockaddr_in{AF_INET, port, {htonl(last == 0 ? INADDR_ANY : INADDR_LOOPBACK - 1 + last)}} {}
  Loopback(int socket, decltype(getsockname)& get) : sockaddr_in{} {
    socklen_t size = sizeof(sockaddr_in);
    get(socket, any(), &size);
  }

  sockaddr* any() { return reinterpret_cast<sockaddr*>(this); }
  uint32_t last() const { return ntohl(sin_addr.s_addr) % 256; }
};

void loopback_addresses(uint64_t) {
  for (const int type : {SOCK_STREAM, SOCK_DGRAM}) {
    const std::array shards{socket(AF_INET, type, 0), socket(AF_INET, type, 0)};
    SHOW(bind(shards[0], Loopback(202, 0).any(), sizeof(sockaddr_in)));
    listen(shards[0], 9);
    const in_port_t port = Loopback(shards[0], getsockname).sin_port;
    const auto deposit = [&](uint32_t to) {
      const int client = socket(AF_INET, type, 0);
      SHOW(connect(client, Loopback(to, port).any(), sizeof(sockaddr_in)));
      SHOW(Loopback(client, getpeername).last());
      send(client, "x", 1, MSG_NOSIGNAL);
    };
    const auto has_one = [](int shard, int patience) {
      pollfd asked{shard, POLLIN};
      return poll(&asked, 1, patience);
    };
    deposit(203);
    for (const uint32_t last : {0, 202, 203})
      SHOW(bind(shards[1], Loopback(last, port).any(), sizeof(sockaddr_in)));
    listen(shards[1], 9);
    deposit(203);
    SHOW(has_one(shards[1], 5000));
    SHOW(has_one(shards[0], 0));
    SHOW(Loopback(shards[1], getsockname).last());
  }
}

void named_semaphore(uint64_t) {
  const std::string name = "/keel-" + std::to_string(getpid());
  sem_t* jobs = sem_open(name.c_str(), O_CREAT, 0600, 0);
  if (jobs == SEM_FAILED) return std::perror("sem_open");
  SHOW(sem_unlink(name.c_str()));
  show_end_of("poster", [&] { sem_post(jobs); });
  SHOW(sem_trywait(jobs));
}

// As Java asks whether a process is alive.
void others_status(uint64_t) {
  const Gate over;
  const pid_t child = start_child([&] { over.pass(); });
  const std::string path = "/proc/" + std::to_string(child) + "/stat";
  std::ifstream file(path);
  std::array<std::string, 22> fields;
  for (std::string& field : fields) file >> field;
  SHOW(fields[3] == std::to_string(getpid()));
  SHOW(fields[21] > "0");
  over.open();
  SHOW(status_of(child));
  SHOW(access(path.c_str(), F_OK));
}

const Scenarios kScenarios{{"reopened", reopened},
                           {"listed-while-saved", listed_while_saved},
                           {"private-sockets", private_sockets},
                           {"set-ids", set_ids},
                           {"loopback-addresses", loopback_addresses},
                           {"named-semaphore", named_semaphore},
                           {"others-status", others_status}};

}  // namespace
