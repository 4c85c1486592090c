#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/disk.hpp"
#include "world/machines/scheduler.hpp"

namespace meridian::world {

// A disk that keeps only what it must. A worker's job runs in one go, so each of its calls is stamped with
// the time at which it would have returned; a power cut then undoes whatever lies beyond it.
class SimulatedDisk final : public Disk {
 public:
  using Image = std::map<std::string, Bytes>;

  SimulatedDisk(const Scheduler& scheduler, Random& random) : scheduler_(scheduler), random_(random) {}

  std::shared_ptr<File> create(const std::string& name) override;
  std::shared_ptr<File> open(const std::string& name) override;
  using Disk::list;
  std::vector<std::string> list(const std::string& folder) override;
  bool is_folder(const std::string& name) override { return !list(name).empty(); }
  void make_folder(const std::string& name) override { create(name); }  // An empty file stands for it.
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  using Disk::sync_names;
  void sync_names(const std::string& folder) override;
  void sync_all() override;
  std::uint64_t free_bytes() override;

  Duration sync_time = 2ms;  // Each takes between half of this and all of it.
  // Other files have taken all room but what `allocate` had taken. That can be given back, and used.
  bool full = false;
  std::optional<std::uint64_t> capacity_bytes;  // Files take whole blocks of it.
  std::set<std::string> unusable;               // Files that can't be opened, removed or replaced.
  std::set<std::string> unreadable;             // Files that can only be renamed, removed or replaced.
  std::set<std::string> forbidden;              // Likewise, for want of permission.
  bool has_room_for_names = true;
  double sync_failure_chance = 0;  // A failed sync loses what it should have made durable.

  // Unsynced writes are kept, torn or dropped, each on its own. Unsynced names survive up to some point.
  void cut_power();
  [[nodiscard]] Image image() const;
  void restore(const Image& image);  // An empty image gives an empty disk.
  // As of the whole disk, so that files keep their identities. Calling the result puts it back.
  [[nodiscard]] std::function<void()> snapshot();
  bool flip_bit();  // False if there was none to flip.

  // How long the calls since the last take have blocked.
  Duration take_time_spent() { return std::exchange(spent_, {}); }

 private:
  class Inode;
  using Names = std::map<std::string, std::shared_ptr<Inode>>;
  struct NameChange {
    Instant time;
    Names names;
    bool sync = false;
    std::shared_ptr<Inode> renamed{};
  };

  [[nodiscard]] Instant call_time() const { return scheduler_.now() + spent_; }
  void spend_on_sync() { spent_ += random_.between(sync_time / 2, sync_time); }
  void require_usable(const std::string& name) const;
  void take_room(std::uint64_t size_before, std::uint64_t size);
  void give_back(std::uint64_t allocated_bytes) { given_back_bytes_ += full ? allocated_bytes : 0; }
  void note_names(bool sync);
  void settle_names();
  void make_durable(NameChange& change);

  const Scheduler& scheduler_;
  Random& random_;
  Duration spent_{};
  std::uint64_t files_made_ = 0;
  std::uint64_t given_back_bytes_ = 0;  // While it has been full.
  Names names_;
  Names durable_names_;
  std::deque<NameChange> name_changes_;
};

}  // namespace meridian::world
