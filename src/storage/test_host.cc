#include "storage/test_host.h"

#include "storage/format.h"
#include "storage/segments/layout.h"
#include "storage/try.h"

namespace keel::storage {

ReplicaMeta test_meta(VmId vm, ImageSizes sizes) {
  return {.vm = vm, .name = fmt::format("vm{}", vm), .sizes = sizes, .salt = 3, .promised = Generation{1}};
}

std::string ModelImages::page(Space space, uint32_t number) const {
  const auto found = pages.find({space, number});
  return found == pages.end() ? std::string(kPageSize, '\0') : found->second;
}

void ModelImages::apply(std::string_view changes) {
  while (const auto patch = take_patch(changes)) {
    const PatchHeader& header = patch->header;
    if (header.kind == PatchKind::clear) {
      std::erase_if(pages, [&](const auto& entry) { return entry.first.first == header.space; });
      continue;
    }
    std::string content = page(header.space, header.page);
    apply_patch(*patch, content.data());
    pages.erase({header.space, header.page});
    if (!all_zeros(content.data())) pages[{header.space, header.page}] = std::move(content);
  }
}

void ModelImages::apply(const Checkpoint& checkpoint) {
  for (const Bytes& part : checkpoint.changes()) apply(part.view());
}

Checkpoint ModelImages::mutate(std::mt19937_64& random, Position position, size_t patches, ImageSizes sizes) {
  std::string guest;
  std::string devices;
  for (; patches > 0; --patches) {
    const Space space = kSpaces[random() % kSpaces.size()];
    const auto number = static_cast<uint32_t>(random() % (space == Space::state ? 4 : sizes.pages(space)));
    std::string content = page(space, number);
    const uint64_t kind = random() % 64;
    const size_t offset = kind < 24 ? 0 : random() % kPageSize;
    const size_t size =
        kind < 24 ? kPageSize
                  : 1 + random() % std::min<size_t>(kPageSize - offset, kind < 56 ? 600 : kPageSize);
    content.replace(offset, size, size, kind < 6 ? '\0' : static_cast<char>(random()));

    std::array<char, kMaxPatchSize> patch;
    const char* end = kind == 0
                          ? write_clear_patch(patch.data(), space)
                          : write_range_patch(patch.data(), space, number, content.data(), offset, size);
    const std::string_view bytes(patch.data(), end);
    apply(bytes);
    (space == Space::state ? devices : guest) += bytes;
  }
  return (random() % 3 == 0 ? Checkpoint::pack : Checkpoint::seal)(position, Bytes(std::move(guest)),
                                                                   Bytes(std::move(devices)));
}

PageSink ModelImages::sink() {
  return [this](Space space, uint32_t number, std::string_view bytes) {
    EXPECT_TRUE(pages.emplace(std::pair(space, number), bytes).second) << "a page came twice";
    return Result<>{};
  };
}

void PrintTo(const ModelImages& images, std::ostream* out) {
  for (const auto& [key, bytes] : images.pages) {
    *out << fmt::format("{}/{}={:04x} ", space_name(key.first), key.second, hash64(bytes) & 0xffff);
  }
}

Checkpoint filling(CheckpointNumber number, uint32_t first_page, uint32_t pages, char letter) {
  const std::string content(kPageSize, letter);
  std::string changes(pages * kMaxPatchSize, '\0');
  char* out = changes.data();
  for (uint32_t page = first_page; page < first_page + pages; ++page) {
    out = write_page_patch(out, Space::memory, page, content.data());
  }
  changes.resize(out - changes.data());
  return Checkpoint::seal({Generation{1}, number}, Bytes(std::move(changes)), {});
}

Result<ModelImages> try_read(DiskStore& store, VmId vm) {
  ModelImages images;
  const auto reader = store.open_reader(vm).value();
  for (const Space space : kSpaces) KEEL_TRY(reader->read({space, 0, UINT32_MAX}, images.sink()));
  return images;
}

ModelImages read_files(DiskStore& store, VmId vm) {
  const auto images = try_read(store, vm);
  EXPECT_TRUE(images) << images.error().message;
  return images.value_or(ModelImages{});
}

TestHost::TestHost(uint64_t seed) : files(std::make_shared<FakeFileSystem>(seed)), random_(~seed) {
  options.settings = segments::Settings::tiny(seed);
  options.on_failure = [this](const std::string& why) { failures.push_back(why); };
}

Result<> TestHost::try_open() {
  close();
  auto workers = std::make_unique<FakeWorkers>(random_());
  workers_ = workers.get();
  workers->time_in_tasks = [this] { return time_for_byte * static_cast<int64_t>(files->bytes_written()); };
  return open_store(files, std::move(workers), options, random_()).map([this](OpenedStore opened) {
    store = std::move(opened.store);
    recovered = std::move(opened.recovered);
    store->allow_level(level);
  });
}

void TestHost::open() {
  if (const auto opened = try_open(); !opened) throw std::runtime_error(opened.error().message);
}

void TestHost::reopen_after_crash() {
  close();
  files->restart();
  open();
}

void TestHost::reopen_after_power_loss() {
  close();
  files->lose_power();
  open();
}

void TestHost::settle() {
  while (step()) {
  }
}

void TestHost::run_timers(size_t steps) {
  while (steps-- > 0 && step(1h)) {
  }
  settle();
}

bool TestHost::completes(const std::function<void(Store::Done)>& call) {
  const auto done = std::make_shared<bool>(false);
  call([done] { *done = true; });
  settle();
  return *done;
}

bool TestHost::save(const ReplicaMeta& meta) {
  return completes([&](Store::Done done) { store->save(meta, std::move(done)); });
}

bool TestHost::append(const Checkpoint& checkpoint, VmId vm) {
  return completes([&](Store::Done done) { store->append(vm, checkpoint, std::move(done)); });
}

bool TestHost::apply(const Checkpoint& checkpoint, VmId vm) {
  return completes([&](Store::Done done) { store->apply(vm, checkpoint, std::move(done)); });
}

void TestHost::flip_bit(const std::string& name, uint64_t offset) {
  const auto file = files->open(name, Access::write).value();
  char byte = 0;
  ASSERT_TRUE(file->read(offset, {&byte, 1}));
  byte ^= 4;
  ASSERT_TRUE(file->write(offset, {&byte, 1}) && file->sync());
}

void TestHost::flip_data(uint64_t address) {
  const auto [file, offset] = segments::read_root(*files).value().value().layout().place_of(address);
  flip_bit(segments::kDataNames[file], offset);
}

void TestHost::spoil_data(uint64_t address) {
  const auto [file, offset] = segments::read_root(*files).value().value().layout().place_of(address);
  files->spoil(segments::kDataNames[file], offset);
}

uint64_t TestHost::address_of_page(uint32_t page, VmId vm) {
  const segments::DataLayout layout = segments::read_root(*files).value().value().layout();
  const auto data = segments::DataFiles::open(*files, layout, Access::read).value();
  const auto reader = store->open_reader(vm).value();
  const auto ignore = [](Space, uint32_t, std::string_view) { return Result<>{}; };
  // The one place in the middle of a block where a flipped bit harms the page.
  for (uint64_t address = data->end().value() * layout.segment_size - kBlockSize / 2;;
       address -= kBlockSize) {
    flip_data(address);
    const bool harmed = !reader->read({Space::memory, page, 1}, ignore);
    flip_data(address);
    if (harmed || address < kBlockSize) return address;
  }
}

}  // namespace keel::storage
