#include "station/store_signatures.hpp"

#include "base/disk.hpp"
#include "base/log.hpp"
#include "net/loop.hpp"

namespace meridian::station {
namespace {

constexpr Duration between_looks_at_the_authority = 1s;
constexpr std::size_t store_certificates_kept = 1024;

}  // namespace

void StoreSignatures::read_authority(const site::Site& site) {
  next_look_ = net::steady_clock() + between_looks_at_the_authority;
  const std::string file = site.credential_of({}).authority_file;
  std::error_code missing;
  const auto written = std::filesystem::last_write_time(file, missing);
  if (authority_ && (missing || written == authority_written_)) return;
  try {
    authority_ = trust::Verifier(read_file(file), file);
    authority_written_ = written;
    stores_.clear();
  } catch (const Error& error) {
    if (!authority_) log::warn("can't check the stores' signatures: {}", error.what());
  }
}

std::optional<std::string> StoreSignatures::signer_of(const site::Site& site, ByteView statement,
                                                      const wire::Voucher& voucher) {
  if (net::steady_clock() >= next_look_) read_authority(site);
  auto known = stores_.find(voucher.certificate);
  if (known == stores_.end()) {
    const auto signer = authority_ ? authority_->accept(voucher.certificate) : std::nullopt;
    if (!signer || signer->facts().identity.role != Role::store) return std::nullopt;
    if (stores_.size() == store_certificates_kept) stores_.clear();
    known = stores_.emplace(voucher.certificate, *signer).first;
  }
  const Identity& store = known->second.facts().identity;
  if (site.revoked_serials.contains(store.serial) || !known->second.has_signed(statement, voucher.signature))
    return std::nullopt;
  return store.name;
}

}  // namespace meridian::station
