#pragma once

// Issuing, on the machine that holds the authority's key.

#include "site/history/actions.hpp"
#include "trust/certificates.hpp"

namespace meridian::operations {

struct Applicant {
  Role role{};
  std::string name;  // As in Identity.
  std::string host;  // Nodes only.
};

inline Applicant applicant_for(const site::NodeSpec& node) { return {node.role, node.name, node.host}; }
inline Applicant applicant_for(StationId station) { return {Role::station, std::to_string(station), ""}; }

using site::holder_name;

void create_authority(const std::filesystem::path& folder);

// In the applicants' order. Throws Error if the folder lacks the authority's key.
std::vector<trust::IssuedCredential> issue_credentials(const site::Site& site,
                                                       const std::vector<Applicant>& applicants);

trust::Holder load_holder(const std::filesystem::path& file);

// The table of what `init` issued.
void write_first_certificates(const site::Site& site,
                              const std::vector<trust::IssuedCredential>& credentials);
std::vector<trust::CertificateFacts> read_first_certificates(const site::Site& site);

}  // namespace meridian::operations
