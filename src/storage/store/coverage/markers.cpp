#include "store/coverage/markers.hpp"

#include "base/disk.hpp"
#include "base/log.hpp"

namespace meridian::store {
namespace {

std::string marker_of_a_run(NodeId store) { return fmt::format("node-{}.has_run", store); }
std::string marker_of_a_new_store(NodeId store) { return fmt::format("node-{}.is_new", store); }

}  // namespace

bool has_marker(const site::Site& site, const std::string& name) {
  std::error_code error;
  const bool exists = !site.folder.empty() && std::filesystem::exists(site.folder / name, error);
  if (error) throw DiskError("{}: can't list: {}", site.folder.string(), error.message());
  return exists;
}

bool has_run(const site::Site& site, NodeId store) { return has_marker(site, marker_of_a_run(store)); }

bool is_new(const site::Site& site, NodeId store) {
  return site.folder.empty() || has_marker(site, marker_of_a_new_store(store));
}

void mark_stores_as_new(const site::Site& site) {
  const std::unique_ptr<Disk> folder = open_disk(site.folder);
  for (const NodeId store : site.nodes_with(Role::store)) folder->create(marker_of_a_new_store(store));
}

void mark_as_run(const site::Site& site, NodeId store) {
  try {
    if (site.folder.empty() || has_run(site, store)) return;
    const std::unique_ptr<Disk> folder = open_disk(site.folder);
    folder->remove(marker_of_a_new_store(store));
    folder->replace_whole(marker_of_a_run(store), {});
  } catch (const DiskError& error) {
    log::warn("can't note in the site's folder that this store has run: {}", error.what());
  }
}

}  // namespace meridian::store
