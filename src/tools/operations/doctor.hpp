#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "changes/messages.hpp"
#include "net/tls.hpp"
#include "site/site.hpp"
#include "trust/certificates.hpp"

namespace meridian::operations {

// What the cluster says of itself.
struct Examination {
  std::vector<nlohmann::json> answers;  // In the order of Site::nodes, as node::query_status gives them.
  std::map<NodeId, changes::DiskReport> disks;
  std::vector<trust::CertificateFacts> certificates;  // In force.
  Instant authority_expires;
  Instant began;  // By this machine's clock, the answers were made between these two.
  Instant ended;
  bool awaits_a_station = false;
  std::set<std::string> hosts_of_old_site;  // Nodes of the site that this one was restored from answer there.
};

enum class Severity { good, warning, failure };

struct Diagnosis {
  std::string check;
  Severity severity{};
  std::string finding;
};

Examination examine(const site::Site& site, const Credential& credential);

// At least one for each check.
std::vector<Diagnosis> diagnose(const site::Site& site, const Examination& examination);

}  // namespace meridian::operations
