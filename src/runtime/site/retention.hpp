#pragma once

// The retention time is the one setting that destroys what can't be put back, and a file can be an old copy.
// So meridian.toml can set a site's first time, and can lengthen the one in force. Only a change shortens it.

#include "site/history/history.hpp"

namespace meridian::site {

constexpr Duration retention_max = 4'000'000'000s;

// 0 is for ever. Summaries last at least as long as the other two.
struct RetentionTimes {
  Duration frames{}, estimates{}, summaries{};

  explicit RetentionTimes(const Settings& settings);
  [[nodiscard]] bool deletes_any() const { return frames > 0s || estimates > 0s; }
  [[nodiscard]] bool summaries_outlast_any() const { return summaries != frames || summaries != estimates; }
};

// In a site's folder, a bundle and a store's folder: the longest time that meridian.toml has had since it
// first had one. That tells a 0 which ended retention from one that was never set.
constexpr const char* retention_record_name = "retention_date";

// For the folder that makes bundles.
void record_retention(const Site& site);
// The same for a store, which goes by the result until a change sets another time. It blocks.
Duration record_retention(const Site& site, const NodeSpec& store);

// A file that has been edited since the change still lengthens it.
Duration retention_after(const SetRetention& change, Duration in_file);

// The id of the change that set the time in force, if one did.
std::optional<Digest> retention_change(const History& history);

// For a store that starts, with every change that it holds. A file that was edited and then put back looks
// unedited, so the store records how far the latest change has been lengthened. It blocks.
SitePtr keep_lengthened_retention(SitePtr site, Disk& disk);

}  // namespace meridian::site
