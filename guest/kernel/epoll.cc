// epoll.
#include <sys/epoll.h>

#include <bit>
#include <climits>
#include <map>

#include "kernel/calls.h"
#include "kernel/clocks.h"
#include "kernel/file.h"
#include "kernel/signals.h"

namespace keel::kernel {
namespace {

class Epoll final : public File {
 public:
  Epoll() : File(O_RDWR) {}

  int64_t control(int operation, int descriptor, File& file, epoll_event event) {
    drop_closed();
    const Key key{descriptor, &file};
    const bool known = items_.contains(key);
    if (operation != EPOLL_CTL_ADD && operation != EPOLL_CTL_MOD && operation != EPOLL_CTL_DEL)
      return -EINVAL;
    if (known == (operation == EPOLL_CTL_ADD)) return known ? -EEXIST : -ENOENT;
    if (operation == EPOLL_CTL_DEL) {
      items_.erase(key);
      return 0;
    }
    if (const auto* inner = dynamic_cast<Epoll*>(&file); inner != nullptr && inner->reaches(*this))
      return -ELOOP;
    Item& item = known ? items_.at(key) : add(key, file);
    item.event = event;
    item.armed = true;
    queue(item);
    return 0;
  }

  // Each item is looked at once, and one that is level-triggered goes to the back.
  int64_t take(User<epoll_event> out, int most) {
    drop_closed();
    Items again;
    int count = 0;
    while (count < most && !ready_.empty()) {
      Item& item = ready_.front();
      ready_.pop_front();
      const uint32_t events = item.callers_events();
      if (events == 0) {
        if (item.events() != 0) again.push_back(item);  // It waits for another thread.
        continue;
      }
      out[count++].write({events, item.event.data});
      item.armed = (item.event.events & EPOLLONESHOT) == 0;
      if (item.armed && (item.event.events & EPOLLET) == 0) again.push_back(item);
    }
    ready_.splice(ready_.end(), again);
    return count;
  }

  std::optional<uint32_t> events() const override {
    return std::ranges::any_of(ready_, [](const Item& item) { return item.events() != 0; }) ? POLLIN : 0;
  }

  std::optional<uint32_t> callers_events() const override {
    return std::ranges::any_of(ready_, [](const Item& item) { return item.callers_events() != 0; }) ? POLLIN
                                                                                                    : 0;
  }

 private:
  using Key = std::pair<int, const File*>;

  struct Item : boost::intrusive::list_base_hook<AutoUnlink> {
    Key key;
    File* file = nullptr;  // Null once it is closed.
    epoll_event event{};
    bool armed = false;
    Watch changes;
    Watch closing;

    bool is_live() const { return file != nullptr && armed; }
    uint32_t events() const { return is_live() ? events_among(file->events(), event.events) : 0; }
    uint32_t callers_events() const {
      return is_live() ? events_among(file->callers_events(), event.events) : 0;
    }
  };
  using Items = boost::intrusive::list<Item, SizeNotKept>;

  Item& add(Key key, File& file) {
    closed_.reserve(std::bit_ceil(items_.size() + 1));  // A file's destructor adds to it, and must not fail.
    Item& item = items_[key];
    item.key = key;
    item.file = &file;
    item.changes.on_change = [this, &item](uint32_t events) {
      if ((events & (item.event.events | POLLHUP | POLLERR)) != 0) queue(item);
    };
    item.closing.on_change = [this, &item](uint32_t) {
      item.file = nullptr;
      closed_.push_back(item.key);
    };
    file.changed.add(item.changes);
    file.closing.add(item.closing);
    return item;
  }

  void queue(Item& item) {
    if (item.events() == 0) return;
    if (!item.is_linked()) ready_.push_back(item);
    changed.wake(POLLIN);
  }

  void drop_closed() {
    for (const Key& key : closed_) items_.erase(key);
    closed_.clear();
  }

  bool reaches(const Epoll& other) const {  // NOLINT(misc-no-recursion)
    return this == &other || std::ranges::any_of(items_, [&](const auto& entry) {
             const auto* inner = dynamic_cast<const Epoll*>(entry.second.file);
             return inner != nullptr && inner->reaches(other);
           });
  }

  std::map<Key, Item> items_;
  Items ready_;  // Those that may have events.
  std::vector<Key> closed_;
};

int64_t sys_epoll_create1(int flags) {
  return (flags & ~EPOLL_CLOEXEC) != 0 ? -EINVAL : add_descriptor(std::make_shared<Epoll>(), flags);
}

int64_t sys_epoll_create(int size) { return size > 0 ? sys_epoll_create1(0) : -EINVAL; }

int64_t sys_epoll_ctl(int epoll, int operation, int descriptor, User<epoll_event> given) {
  const epoll_event event = operation == EPOLL_CTL_DEL ? epoll_event{} : given.read();
  const File& set = file_at(epoll);
  File& file = file_at(descriptor);
  if (!file.events()) return -EPERM;
  return &file == &set ? -EINVAL : file_at<Epoll>(epoll, EINVAL).control(operation, descriptor, file, event);
}

int64_t wait_until(int descriptor, User<epoll_event> out, int most, int64_t deadline) {
  if (most <= 0 || most > INT_MAX / static_cast<int>(sizeof(epoll_event))) return -EINVAL;
  auto& epoll = file_at<Epoll>(descriptor, EINVAL);
  writable(out.address, most * sizeof(epoll_event));
  const int64_t count = epoll.take(out, most);
  if (count > 0 || now() >= deadline) return count;
  wake_on(epoll.changed);
  return block(Restart::never, deadline);
}

int64_t sys_epoll_wait(int epoll, User<epoll_event> out, int most, int timeout) {
  return wait_until(epoll, out, most, deadline_after(timeout * kMillisecond));
}

int64_t sys_epoll_pwait(int epoll, User<epoll_event> out, int most, int timeout, User<SignalSet> mask,
                        size_t size) {
  use_mask(mask, size);
  return sys_epoll_wait(epoll, out, most, timeout);
}

int64_t sys_epoll_pwait2(int epoll, User<epoll_event> out, int most, User<timespec> timeout,
                         User<SignalSet> mask, size_t size) {
  use_mask(mask, size);
  return wait_until(epoll, out, most, deadline_in(timeout));
}

const Calls kCalls{
    {SYS_epoll_create, handler<sys_epoll_create>}, {SYS_epoll_create1, handler<sys_epoll_create1>},
    {SYS_epoll_ctl, handler<sys_epoll_ctl>},       {SYS_epoll_wait, handler<sys_epoll_wait>},
    {SYS_epoll_pwait, handler<sys_epoll_pwait>},   {SYS_epoll_pwait2, handler<sys_epoll_pwait2>},
};

}  // namespace
}  // namespace keel::kernel
