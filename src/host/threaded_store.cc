#include "host/threaded_store.h"

#include <atomic>
#include <boost/asio/post.hpp>

#include "base/lifetime.h"
#include "net/io_thread.h"

namespace keel::host {
namespace {

using storage::DiskStore;

class ThreadedStore final : public DiskStore {
 public:
  explicit ThreadedStore(Executor core) : core_(std::move(core)) {}
  ~ThreadedStore() override { thread_.stop(); }

  Result<Recovered> open(const std::shared_ptr<storage::DataFolder>& folder, storage::Options options) {
    options.on_failure = each_on_core(std::move(options.on_failure));
    options.on_corrupt = each_on_core(std::move(options.on_corrupt));
    return ask([&] {
      return storage::open_directory(folder, thread_.executor(), std::move(options))
          .map([this](storage::OpenedStore opened) {
            store_ = std::move(opened.store);
            position_ = store_->position();
            return std::move(opened.recovered);
          });
    });
  }

  void allow_level(Version level) override {
    boost::asio::post(thread_.executor(), [this, level] { store_->allow_level(level); });
  }
  void save_identity(const DiskIdentity& identity, Done done) override {
    pass(&Store::save_identity, std::move(done), identity);
  }
  void save(const ReplicaMeta& meta, Done done) override { pass(&Store::save, std::move(done), meta); }
  void append(VmId vm, const Checkpoint& checkpoint, Done done) override {
    pass(&Store::append, std::move(done), vm, checkpoint);
  }
  void cut(VmId vm, CheckpointNumber last_kept, Done done) override {
    pass(&Store::cut, std::move(done), vm, last_kept);
  }
  void remove(VmId vm, Done done) override { pass(&Store::remove, std::move(done), vm); }
  void hurry(VmId vm, CheckpointNumber through) override {
    boost::asio::post(thread_.executor(), [this, vm, through] { store_->hurry(vm, through); });
  }
  void apply(VmId vm, const Checkpoint& checkpoint, Done done) override {
    if (done) return pass(&Store::apply, std::move(done), vm, checkpoint);
    boost::asio::post(thread_.executor(), [this, vm, checkpoint] { store_->apply(vm, checkpoint, {}); });
  }
  void read_state(VmId vm, Callback<Bytes> done) override { pass(&Store::read_state, std::move(done), vm); }
  void read_pages(VmId vm, Space space, std::vector<uint32_t> pages, Callback<Bytes> done) override {
    pass(&Store::read_pages, std::move(done), vm, space, std::move(pages));
  }
  void read_sums(VmId vm, PageRange range, std::vector<uint32_t> doubted,
                 std::function<void(std::vector<uint64_t>)> done) override {
    pass(&Store::read_sums, std::move(done), vm, range, std::move(doubted));
  }
  void count_unused(VmId vm, PageRange range, std::function<void(uint32_t)> done) override {
    pass(&Store::count_unused, std::move(done), vm, range);
  }
  void begin_copy(VmId vm, Position start, Done done) override {
    pass(&Store::begin_copy, std::move(done), vm, start);
  }
  void write_pages(VmId vm, Bytes changes, Done done) override {
    pass(&Store::write_pages, std::move(done), vm, std::move(changes));
  }
  void fill_hole(VmId vm, const Checkpoint& checkpoint, Done done) override {
    pass(&Store::fill_hole, std::move(done), vm, checkpoint);
  }
  void digest(VmId vm, Callback<storage::ImageDigests> done) override {
    pass(&DiskStore::digest, std::move(done), vm);
  }
  void export_images(VmId vm, storage::ExportSink sink, Callback<Position> done) override {
    pass(&DiskStore::export_images, std::move(done), vm, std::move(sink));
  }

  // It covers every call whose end the core has heard of.
  uint64_t position() const override { return position_; }

  uint64_t free_bytes() const override {
    return ask([this] { return store_->free_bytes(); });
  }
  storage::StoreStats stats() const override {
    return ask([this] { return store_->stats(); });
  }
  Result<std::unique_ptr<storage::ImageReader>> open_reader(VmId vm) override {
    return ask([&] { return store_->open_reader(vm); });
  }

 private:
  // What a callback owns belongs to the core, so it goes back there even if it is never called.
  template <class... Results>
  struct Lent {
    Lent(ThreadedStore& to, std::function<void(Results...)> done) : to(to), done(std::move(done)) {}
    ~Lent() {
      if (done) to.on_core([unused = std::move(done)] {});
    }

    void give_back(Results... results) {
      to.position_ = to.store_->position();
      if (!done) return;
      to.on_core([done = std::exchange(done, nullptr), ... results = std::move(results)]() mutable {
        done(std::move(results)...);
      });
    }

    ThreadedStore& to;
    std::function<void(Results...)> done;
  };

  template <class Method, class... Results, class... Arguments>
  void pass(Method method, std::function<void(Results...)> done, Arguments... arguments) {
    boost::asio::post(thread_.executor(), [this, method,
                                           lent = std::make_shared<Lent<Results...>>(*this, std::move(done)),
                                           ... arguments = std::move(arguments)]() mutable {
      std::invoke(method, *store_, std::move(arguments)...,
                  [lent = std::move(lent)](Results... results) { lent->give_back(std::move(results)...); });
    });
  }

  // After every call made so far. The core waits, but only while the store finishes its present handler.
  template <class Question>
  std::invoke_result_t<Question> ask(Question question) const {
    std::invoke_result_t<Question> answer{};
    thread_.call([&] { answer = question(); });
    return answer;
  }

  template <class Task>
  void on_core(Task task) {
    boost::asio::post(core_, lifetime_.guard(std::move(task)));
  }

  template <class... News>
  std::function<void(News...)> each_on_core(std::function<void(News...)> hear) {
    if (!hear) return {};
    return [this, hear](News... news) { on_core([hear, news...] { hear(news...); }); };
  }

  const Executor core_;
  Lifetime lifetime_;
  std::atomic<uint64_t> position_ = 0;
  mutable IoThread thread_{"keel-store", EventLoop::Works::in_team};
  std::unique_ptr<DiskStore> store_;  // On that thread.
};

}  // namespace

Result<storage::OpenedStore> open_threaded_store(const std::shared_ptr<storage::DataFolder>& folder,
                                                 const Executor& core, storage::Options options) {
  auto store = std::make_unique<ThreadedStore>(core);
  return store->open(folder, std::move(options)).map([&](Recovered recovered) {
    return storage::OpenedStore{std::move(store), std::move(recovered)};
  });
}

}  // namespace keel::host
