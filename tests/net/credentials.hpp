#pragma once

#include "base/disk.hpp"
#include "net/tls.hpp"
#include "support/files.hpp"
#include "trust/certificates.hpp"

namespace meridian::testing {

// A throwaway authority.
class Credentials {
 public:
  Credentials() { write_file(authority_file(), authority_.certificate_pem()); }

  [[nodiscard]] std::filesystem::path authority_file() const { return folder_.path() / "authority.crt"; }

  [[nodiscard]] Credential issue(Role role, const std::string& name) const {
    const Credential credential{authority_file(), folder_.path() / (name + ".pem")};
    write_file(credential.holder_file, authority_.issue(role, name, "127.0.0.1", wall_clock()).pem);
    return credential;
  }

  [[nodiscard]] net::TlsPtr tls(Role role, const std::string& name) const {
    return std::make_shared<net::Tls>(issue(role, name));
  }

 private:
  ScratchFolder folder_;
  trust::Holder authority_{trust::make_authority_pem(wall_clock()), "authority"};
};

}  // namespace meridian::testing
