#pragma once

#include "logbook/entry.hpp"
#include "net/tls.hpp"
#include "node/access.hpp"
#include "site/site.hpp"

namespace meridian::logbook {

// One command signs in to many nodes at once, and is one row.
struct AccessRow {
  node::AccessLine line;  // Its count is the highest of any of the nodes.
  std::vector<std::string> nodes;
};

struct AccessRecord {
  std::vector<AccessRow> rows;  // Oldest first.
  std::vector<std::string> doubts;
};

AccessRecord read_access(const site::SitePtr& site, const net::TlsPtr& tls, Span span);

}  // namespace meridian::logbook
