#pragma once

#include <map>

#include "site/site.hpp"
#include "trust/certificates.hpp"
#include "wire/frame_audit.hpp"

namespace meridian::station {

// Checks vouchers against the site's authority. It goes by certificates and not by the roster, as an agent's
// bundle may be older than a store.
class StoreSignatures {
 public:
  // The store's name, if one has signed the statement.
  std::optional<std::string> signer_of(const site::Site& site, ByteView statement,
                                       const wire::Voucher& voucher);

 private:
  void read_authority(const site::Site& site);

  std::optional<trust::Verifier> authority_;
  std::filesystem::file_time_type authority_written_;
  Duration next_look_{};                   // By the steady clock.
  std::map<Bytes, trust::Signer> stores_;  // By certificate, since checking one costs several signatures.
};

}  // namespace meridian::station
