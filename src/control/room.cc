#include "control/room.h"

#include "control/placer.h"

namespace keel {
namespace {

ImageSizes beyond(ImageSizes present, ImageSizes wanted) {
  const auto more = [&](uint32_t ImageSizes::*size) {
    return std::max(wanted.*size, present.*size) - present.*size;
  };
  return {more(&ImageSizes::memory_pages), more(&ImageSizes::disk_pages), more(&ImageSizes::key_pages)};
}

}  // namespace

Result<> check_room(Fleet fleet, const WantedRoom& wanted) {
  for (auto& named : fleet.hosts) {
    if (!named.second.up()) named.second.report = HostReport{.free_disk_bytes = kLeastFreeDisk};
  }
  Placer placer(fleet);
  for (const auto& [name, sizes] : wanted.grown) {
    const VmRecord* vm = fleet.vm(name);
    if (vm == nullptr || vm->goal.deleted) return fail(Errc::not_found, "there is no VM named {}", name);
    const Result<Layout> more = placer.check_growth({beyond(vm->sizes, sizes), vm->holder, vm->hosts()});
    if (!more) return reword(more.error(), "{} cannot grow: {}", name, more.error().message);
    placer.add(*more);
  }

  uint64_t all = 0;
  for (const WantedRoom::NewVms& group : wanted.created) all += group.count;
  uint64_t placed = 0;
  for (const WantedRoom::NewVms& group : wanted.created) {
    for (uint64_t i = 0; i < group.count; ++i, ++placed) {
      const Result<Layout> layout = placer.place(group.sizes, group.prefer_site);
      if (!layout) {
        return reword(layout.error(), "only {} of the {} new VMs would fit, and then {}", placed, all,
                      layout.error().message);
      }
      placer.add(*layout);
    }
  }
  return {};
}

}  // namespace keel
