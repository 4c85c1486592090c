#include "world/machines/simulated_disk.hpp"

#include <cstring>

namespace meridian::world {
namespace {

constexpr std::uint64_t simulated_block_bytes = 4096;

std::uint64_t in_whole_blocks(std::uint64_t bytes) {
  return std::max<std::uint64_t>((bytes + simulated_block_bytes - 1) / simulated_block_bytes, 1) *
         simulated_block_bytes;
}

}  // namespace

class SimulatedDisk::Inode final : public File {
 public:
  Inode(SimulatedDisk& disk, const Bytes& content)
      : disk_(disk), cached_(content), durable_(content), identity_(++disk.files_made_) {}

  std::size_t read_at(std::uint64_t offset, std::span<std::uint8_t> into) override {
    if (offset >= cached_.size()) return 0;
    const std::size_t count = std::min<std::size_t>(into.size(), cached_.size() - offset);
    std::copy_n(cached_.data() + offset, count, into.data());
    return count;
  }

  void write_at(std::uint64_t offset, ByteView bytes) override {
    if (offset + bytes.size() > size()) disk_.take_room(size(), offset + bytes.size());
    change({Change::write, disk_.call_time(), offset, Bytes(bytes.begin(), bytes.end())});
  }

  void truncate(std::uint64_t size) override {
    const bool is_only_allocated = cached_.size() <= size && size <= allocated_;
    disk_.give_back(allocated_ - std::min(allocated_, size));
    allocated_ = std::min(allocated_, size);
    if (!is_only_allocated) change({Change::truncate, disk_.call_time(), size, {}});
  }
  // That room can't be read, and no image has it.
  void allocate(std::uint64_t size) override {
    if (size <= this->size()) return;
    disk_.take_room(this->size(), size);
    allocated_ = size;
  }
  std::uint64_t size() override { return std::max<std::uint64_t>(cached_.size(), allocated_); }
  [[nodiscard]] std::uint64_t allocated() const { return allocated_; }
  std::uint64_t identity() override { return identity_; }
  void set_identity(std::uint64_t identity) { identity_ = identity; }

  void sync() override {
    disk_.spend_on_sync();
    if (disk_.random_.chance(disk_.sync_failure_chance)) {
      while (!changes_.empty() && changes_.back().type != Change::sync) changes_.pop_back();
      throw DiskError("a simulated sync failed");
    }
    note_synced();
  }

  void note_synced() { change({Change::sync, disk_.call_time(), 0, {}}); }

  // Makes durable whatever came before a sync that has finished by then.
  void settle(Instant by) {
    std::size_t synced = 0;
    for (std::size_t i = 0; i < changes_.size(); ++i) {
      if (changes_[i].type == Change::sync && changes_[i].time <= by) synced = i + 1;
    }
    for (; synced > 0; --synced, changes_.pop_front()) apply(changes_.front(), durable_);
  }

  void cut_power() {
    settle(disk_.scheduler_.now());
    for (Change& change : changes_) {
      if (change.time > disk_.scheduler_.now() || disk_.random_.chance(0.5)) continue;
      if (disk_.random_.chance(0.5)) change.bytes.resize(disk_.random_.below(change.bytes.size() + 1));
      apply(change, durable_);
    }
    changes_.clear();
    cached_ = durable_;
  }

  void flip_bit(std::size_t bit) {
    settle(disk_.scheduler_.now());
    for (Bytes* content : {&cached_, &durable_}) {
      if (bit / 8 < content->size()) (*content)[bit / 8] ^= 1 << bit % 8;
    }
  }

  [[nodiscard]] const Bytes& content() const { return cached_; }

 private:
  struct Change {
    enum Type { write, truncate, sync } type;
    Instant time;
    std::uint64_t offset;
    Bytes bytes;
  };

  static void apply(const Change& change, Bytes& content) {
    if (change.type == Change::truncate) content.resize(change.offset);
    if (change.bytes.empty()) return;
    content.resize(std::max<std::size_t>(content.size(), change.offset + change.bytes.size()));
    std::ranges::copy(change.bytes, content.data() + change.offset);
  }

  void change(Change change) {
    settle(disk_.scheduler_.now());
    apply(change, cached_);
    changes_.push_back(std::move(change));
  }

  SimulatedDisk& disk_;
  Bytes cached_;
  Bytes durable_;
  std::uint64_t allocated_ = 0;
  std::uint64_t identity_;
  std::deque<Change> changes_;
};

std::shared_ptr<File> SimulatedDisk::create(const std::string& name) {
  if (const std::shared_ptr<File> existing = open(name)) {
    existing->truncate(0);
    return existing;
  }
  if (free_bytes() < simulated_block_bytes) throw DiskFull("the simulated disk is full");
  names_[name] = std::make_shared<Inode>(*this, Bytes{});
  note_names(false);
  return names_[name];
}

void SimulatedDisk::require_usable(const std::string& name) const {
  if (unusable.contains(name)) throw FileUnusable("{}: a simulated inode is bad", name);
}

std::shared_ptr<File> SimulatedDisk::open(const std::string& name) {
  require_usable(name);
  if (unreadable.contains(name)) throw FileUnusable("{}: a simulated read failed", name);
  if (forbidden.contains(name)) throw NoPermission("{}: a simulated owner is wrong", name);
  const auto found = names_.find(name);
  return found == names_.end() ? nullptr : found->second;
}

std::vector<std::string> SimulatedDisk::list(const std::string& folder) {
  const std::string prefix = folder.empty() ? folder : folder + "/";
  std::vector<std::string> names;
  for (const auto& [name, inode] : names_) {
    if (name.starts_with(prefix) && name.find('/', prefix.size()) == std::string::npos)
      names.push_back(name.substr(prefix.size()));
  }
  return names;
}

void SimulatedDisk::rename(const std::string& from, const std::string& to) {
  for (const std::string& name : {from, to}) require_usable(name);
  if (!has_room_for_names && !names_.contains(to)) throw DiskFull("the simulated folder is full");
  for (std::set<std::string>* faulty : {&unreadable, &forbidden}) {
    faulty->erase(to);
    if (faulty->erase(from) > 0) faulty->insert(to);
  }
  auto entry = names_.extract(from);
  if (!entry) throw DiskError("{}: no such file", from);
  names_[to] = std::move(entry.mapped());
  note_names(false);
  name_changes_.back().renamed = names_[to];
}

void SimulatedDisk::remove(const std::string& name) {
  require_usable(name);
  for (std::set<std::string>* faulty : {&unreadable, &forbidden}) faulty->erase(name);
  if (const auto removed = names_.extract(name)) {
    give_back(removed.mapped()->allocated());
    note_names(false);
  }
}

void SimulatedDisk::sync_names(const std::string& /*folder*/) {
  spend_on_sync();
  note_names(true);
}

void SimulatedDisk::sync_all() {
  sync_names();
  for (const auto& [name, inode] : names_) inode->note_synced();
}

std::uint64_t SimulatedDisk::free_bytes() {
  if (full) return given_back_bytes_;
  given_back_bytes_ = 0;
  if (!capacity_bytes) return std::uint64_t{1} << 40;
  std::uint64_t left = *capacity_bytes;
  for (const auto& [name, inode] : names_) left -= std::min(left, in_whole_blocks(inode->size()));
  return left;
}

void SimulatedDisk::take_room(std::uint64_t size_before, std::uint64_t size) {
  const std::uint64_t bytes =
      full ? size - size_before : in_whole_blocks(size) - in_whole_blocks(size_before);
  if (bytes > free_bytes()) throw DiskFull("the simulated disk is full");
  if (full) given_back_bytes_ -= bytes;
}

void SimulatedDisk::note_names(bool sync) {
  settle_names();
  name_changes_.push_back({call_time(), names_, sync});
}

void SimulatedDisk::settle_names() {
  std::size_t synced = 0;
  for (std::size_t i = 0; i < name_changes_.size(); ++i) {
    if (name_changes_[i].sync && name_changes_[i].time <= scheduler_.now()) synced = i + 1;
  }
  for (; synced > 0; --synced, name_changes_.pop_front()) make_durable(name_changes_.front());
}

// A job makes all its calls at once, so another thread's sync can take in a rename before its time has come.
// On a real disk, the sync that went before the rename would have ended by then.
void SimulatedDisk::make_durable(NameChange& change) {
  if (change.renamed) change.renamed->settle(change.time);
  durable_names_ = std::move(change.names);
}

void SimulatedDisk::cut_power() {
  settle_names();
  for (NameChange& change : name_changes_) {
    if (change.time > scheduler_.now() || random_.chance(0.4)) break;
    make_durable(change);
  }
  name_changes_.clear();
  names_ = durable_names_;
  for (const auto& [name, inode] : names_) inode->cut_power();
}

SimulatedDisk::Image SimulatedDisk::image() const {
  Image image;
  for (const auto& [name, inode] : names_) image[name] = inode->content();
  return image;
}

void SimulatedDisk::restore(const Image& image) {
  names_.clear();
  for (const auto& [name, content] : image) names_[name] = std::make_shared<Inode>(*this, content);
  durable_names_ = names_;
  name_changes_.clear();
}

std::function<void()> SimulatedDisk::snapshot() {
  std::map<std::string, std::uint64_t> identities;
  for (const auto& [name, inode] : names_) identities[name] = inode->identity();
  return [this, files = image(), identities] {
    restore(files);
    for (const auto& [name, inode] : names_) inode->set_identity(identities.at(name));
  };
}

bool SimulatedDisk::flip_bit() {
  if (names_.empty()) return false;
  Inode& inode = *names_.at(random_.pick(list()));
  // Files may be padded with zeros, where a flip would test little.
  const Bytes& content = inode.content();
  const auto used = content.rend() - std::find_if(content.rbegin(), content.rend(), std::identity{});
  if (used > 0) inode.flip_bit(random_.below(8 * used));
  return used > 0;
}

}  // namespace meridian::world
