// Any bytes as each of a site's credential files and their tables, and as a certificate and signature in a
// change.

#include "base/disk.hpp"
#include "net/credentials.hpp"
#include "operations/access/credentials.hpp"
#include "site/folder.hpp"
#include "site/secrets.hpp"
#include "site/small_site.hpp"
#include "support/fuzzing.hpp"

using namespace meridian;
using meridian::testing::may_refuse;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const meridian::testing::ScratchFolder folder;
  static const site::Site site = [] {
    site::Site made = meridian::testing::small_site();
    made.folder = folder.path();
    made.secrets = nullptr;
    site::write_site(made);
    std::filesystem::create_directories(made.folder / site::credentials_name);
    return made;
  }();
  static const trust::Holder authority(trust::make_authority_pem(wall_clock()), "authority");
  static const trust::Verifier verifier(authority.certificate_pem(), "authority");
  static const trust::Holder user(authority.issue(Role::operator_, "ada", "", wall_clock()).pem, "ada");
  static const Bytes signature = user.sign(as_bytes("signed"));

  const std::string_view text = as_text({data, size});
  const auto as_file = [&](const std::filesystem::path& file, const auto& read) {
    write_file(site.folder / file, text);
    may_refuse(read);
  };
  may_refuse([&] { return trust::Holder(text, "fuzz").facts(); });
  may_refuse([&] { return trust::Verifier(text, "fuzz").expires(); });
  as_file("both.pem", [] { net::Tls({site.folder / "both.pem", site.folder / "both.pem"}); });
  as_file(site::mac_secrets_file({}, Role::estimator), [] { site::estimators_secret(site); });
  as_file(site::station_secret_file({}, 1), [] { site::station_secret(site, 1); });
  as_file(site::certificates_name, [] { operations::read_first_certificates(site); });
  if (text.starts_with("station")) as_file(site::station_keys_name, [] { site::load_site(site.folder); });

  FuzzedDataProvider input(data, size);
  may_refuse([&] {
    const Bytes certificate = meridian::testing::bend(user.certificate_der(), input);
    MERIDIAN_CHECK(!verifier.signer_of(as_bytes("not signed"), certificate, signature));
    const auto signer =
        verifier.signer_of(as_bytes("signed"), certificate, meridian::testing::bend(signature, input));
    MERIDIAN_CHECK(!signer || (signer->identity.name == "ada" && signer->identity.role == Role::operator_));
  });
  return 0;
}
