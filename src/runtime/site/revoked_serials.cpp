#include "site/revoked_serials.hpp"

#include "trust/certificates.hpp"

namespace meridian::site {

bool RevokedSerials::contains(const std::string& serial) const {
  if (serial.empty()) return false;  // No certificate was shown, as at a trial site's HTTP port.
  if (named.contains(serial)) return true;
  return on_record && !serial.starts_with(fmt::format("{:08X}", epoch)) &&
         trust::epoch_of_node(serial) <= epoch && !on_record->contains(print_of_serial(serial));
}

}  // namespace meridian::site
