#pragma once

#include <atomic>

#include "archive/mac_verdicts.hpp"

namespace meridian::store {

// Checks MACs for readers that lack the secret. Any thread may call. It may read the site's secrets.
class MacJudge {
 public:
  archive::MacVerdicts judge(const site::SitePtr& site, const archive::Block& block) {
    if (block.size() == 0) return {};
    std::shared_ptr<const Keys> keys = keys_.load();
    // A secret can be copied to the machine without any change of the site.
    if (!keys || keys->site != site ||
        archive::lacks_verdicts(block, {block.slot_at(0), block.slot_at(block.size() - 1) + 1},
                                keys->verifier))
      keys_ = keys = std::make_shared<const Keys>(site);
    return archive::judge_macs(block, keys->verifier);
  }

 private:
  struct Keys {
    explicit Keys(site::SitePtr its_site)
        : site(std::move(its_site)), verifier(site, site::mac_secrets(*site, Role::store), Role::store) {}
    site::SitePtr site;
    frames::Verifier verifier;
  };

  std::atomic<std::shared_ptr<const Keys>> keys_;
};

}  // namespace meridian::store
