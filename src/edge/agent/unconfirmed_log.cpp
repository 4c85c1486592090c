#include "agent/unconfirmed_log.hpp"

#include <map>

namespace meridian::agent {
namespace {

constexpr std::size_t file_frames_min = 1024;

struct Record {
  std::uint64_t number = 0;
  std::uint32_t earlier = 0;
  std::uint32_t boot = 0;
  devices::Session::Kept kept;
  MERIDIAN_FIELDS(number, earlier, boot, kept)
};

// Up to the first that is torn or damaged.
std::vector<Record> records_in(ByteView content) {
  std::vector<Record> records;
  for (Reader reader(content); !reader.done();) {
    try {
      auto record = reader.read<Record>();
      if (!c37118::read_header(record.kept.frame)) break;
      records.push_back(std::move(record));
    } catch (const Malformed&) {
      break;
    }
  }
  return records;
}

}  // namespace

std::vector<devices::Session::Kept> UnconfirmedLog::recover(std::uint32_t boot) {
  std::map<std::uint64_t, Record> records;
  for (std::size_t file = 0; file < file_names_.size(); ++file) {
    for (Record& record : records_in(disk_.read_whole(file_names_.at(file)).value_or(Bytes{}))) {
      if (record.number >= next_) {
        next_ = record.number + 1;
        file_ = 1 - file;
      }
      records[record.number] = std::move(record);
    }
  }
  std::vector<devices::Session::Kept> frames;
  for (const auto& [number, record] : records) {
    if (next_ - 1 - number > records.rbegin()->second.earlier) continue;
    carried_.push_back(encode(record));
    frames.push_back({record.kept.frame, record.boot == boot ? record.kept.arrival : arrival_before_boot});
  }
  return frames;
}

void UnconfirmedLog::append(std::uint32_t boot, devices::Session::Kept kept, std::size_t earlier) {
  if (frames_in_file_ >= std::max(earlier, file_frames_min)) {
    file_ = 1 - file_;
    frames_in_file_ = 0;
  }
  carried_.push_back(encode(Record{next_++, static_cast<std::uint32_t>(earlier), boot, std::move(kept)}));
  frames_in_file_ += carried_.size();
  for (Bytes& record : std::exchange(carried_, {}))
    writer_.append(file_names_.at(file_), std::move(record), next_);
}

}  // namespace meridian::agent
