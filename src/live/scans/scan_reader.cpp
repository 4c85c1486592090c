#include "scans/scan_reader.hpp"

#include "archive/analog_blocks.hpp"
#include "scans/past_snapshots.hpp"

namespace meridian::scans {
namespace {

Instant whole_second(Instant time) { return std::chrono::floor<std::chrono::seconds>(time); }

}  // namespace

archive::Completeness ScanReader::read_analogs(archive::ArchiveReader& stores, Instant from, Instant until) {
  const SlotRate rate = stores.site()->settings.rate;
  batches_.erase(batches_.begin(), batches_.lower_bound(from));
  std::vector<Slot> slots;
  for (Instant second = std::max(from, Instant{}); second < until; second += 1s) {
    if (batches_.try_emplace(second).second) slots.push_back(archive::analog_slot(rate, second));
  }
  return archive::read_analog_items(stores, slots, [&](const archive::Item& item) {
    const Instant second = whole_second(rate.time_of(item.slot));
    batches_[second].push_back(decode_analogs(item.body, second));
  });
}

archive::Completeness ScanReader::read_estimates(archive::ArchiveReader& stores, Instant from,
                                                 Instant until) {
  archive::Completeness completeness;
  for (Instant second = std::max(from, traced_until_); second < until; second += 1s) {
    if (const auto estimate = archived_snapshot(stores, second, &completeness)) disturbances_.add(*estimate);
    traced_until_ = second + 1s;
  }
  return completeness;
}

scan::Scanner& ScanReader::scanner_for(const cases::Snapshot& estimate, double model_error) {
  Bytes basis;
  Writer{basis}(estimate.whole->hash, estimate.model.network, estimate.model.channels, model_error);
  if (const Digest key = sha256(basis); !scanner_ || key != scanner_serves_) {
    scanner_.emplace(estimate, scan::ScanOptions{model_error, age_max_});
    scanner_serves_ = key;
  }
  return *scanner_;
}

Scan ScanReader::scan_at(archive::ArchiveReader& stores, Instant time, const AnalogBatch* analogs) {
  // What is kept is of no use for an earlier time, nor after a read that failed or was in doubt.
  if (time <= std::exchange(last_, Instant::max())) {
    batches_.clear();
    disturbances_ = scan::Disturbances(age_max_ + 1s);
    traced_until_ = Instant::min();
  }
  Scan scan{time};
  std::optional<cases::Snapshot> estimate = archived_snapshot(stores, time, &scan.completeness);
  if (!estimate) {
    stores.forget_failures();
    return scan;
  }
  const Instant from = whole_second(time - age_max_);
  std::vector<scan::Analog> fresh;
  const auto take = [&](const AnalogBatch& batch) {
    if (batch.model != estimate->whole->hash) return;
    std::ranges::copy_if(batch.analogs, std::back_inserter(fresh),
                         [&](const scan::Analog& analog) { return fits(analog, estimate->whole->network); });
  };
  if (analogs != nullptr) {
    take(*analogs);
  } else {
    scan.completeness.add(read_analogs(stores, from, whole_second(time)));
    for (const auto& [second, batches] : batches_) std::ranges::for_each(batches, take);
  }
  if (fresh.empty()) {
    scan.state = scan::without_analogs(*std::move(estimate));
  } else {
    scan.completeness.add(read_estimates(stores, from, time));
    scan::Scanner& scanner = scanner_for(*estimate, stores.site()->settings.model_error);
    const scan::Calm calm = disturbances_.calm_before(*estimate);
    scan.state = scanner.scan(*std::move(estimate), fresh, calm);
  }
  if (scan.completeness.complete()) last_ = time;
  return scan;
}

}  // namespace meridian::scans
