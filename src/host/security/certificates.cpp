#include "host/security/certificates.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <random>
#include <vector>

#include "host/security/pem.h"

namespace fabric::security {
namespace {

constexpr int kAuthorityDays = 3653;
constexpr int kCertificateDays = 396;  // with the day before, under the 398 that the strictest browsers allow

struct Identity {
  Owned<EVP_PKEY> key = own(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  Owned<X509> certificate = own(X509_new(), X509_free);
};

using Extensions = std::vector<std::pair<int, std::string>>;

void describe(const Identity& subject, const std::string& common_name, int days) {
  X509* certificate = subject.certificate.get();
  must(X509_set_version(certificate, X509_VERSION_3));
  const auto serial = own(BN_new(), BN_free);
  must(BN_rand(serial.get(), 120, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY));
  must(BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)));
  must(X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr));  // hosts' dates differ
  must(X509_time_adj_ex(X509_getm_notAfter(certificate), days, 0, nullptr));
  must(X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                  reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0));
  must(X509_set_pubkey(certificate, subject.key.get()));
}

void sign(const Identity& subject, X509* issuer, EVP_PKEY* key, const Extensions& extensions) {
  X509* certificate = subject.certificate.get();
  must(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    const auto extension =
        own(X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()), X509_EXTENSION_free);
    must(X509_add_ext(certificate, extension.get(), -1));
  }
  must(X509_sign(certificate, key, EVP_sha256()));
}

template <class Write>
std::string as_pem(Write write) {
  const auto memory = own(BIO_new(BIO_s_mem()), BIO_free_all);
  must(write(memory.get()));
  char* text = nullptr;
  const std::size_t size = BIO_get_mem_data(memory.get(), &text);
  return {text, size};
}

std::string pem_of(X509* certificate) {
  return as_pem([&](BIO* out) { return PEM_write_bio_X509(out, certificate); });
}

Issued pem_of(const Identity& made) {
  return {pem_of(made.certificate.get()), as_pem([&](BIO* out) {
            return PEM_write_bio_PrivateKey(out, made.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

}  // namespace

std::string local_name(std::string address) {
  std::ranges::replace(address, '.', '-');
  return "fabric-" + address + ".local";
}

Issued issue_authority() {
  const Identity authority;
  // A browser keeps its authorities by name.
  describe(authority, fmt::format("fabric plant authority {:08x}", std::random_device()()), kAuthorityDays);
  sign(authority, authority.certificate.get(), authority.key.get(),
       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
        {NID_key_usage, "critical,keyCertSign"},
        {NID_name_constraints, "permitted;DNS:localhost,permitted;DNS:local"},
        {NID_subject_key_identifier, "hash"}});
  return pem_of(authority);
}

Issued issue_certificate(const std::filesystem::path& authorities, const std::filesystem::path& authority_key,
                         const std::set<std::string>& addresses) {
  const KeyPair authority = read_key_pair(authorities, authority_key);
  std::string names = "DNS:localhost";
  for (const std::string& address : addresses) names += ",IP:" + address + ",DNS:" + local_name(address);
  const Identity plant;
  describe(plant, "fabric plant", kCertificateDays);
  sign(plant, authority.certificate(), authority.key.get(),
       {{NID_basic_constraints, "critical,CA:FALSE"},
        {NID_key_usage, "critical,digitalSignature"},
        {NID_ext_key_usage, "serverAuth,clientAuth"},
        {NID_authority_key_identifier, "keyid"},
        {NID_subject_alt_name, names}});
  return pem_of(plant);
}

bool covers(const std::filesystem::path& file, const std::string& address) {
  return X509_check_ip_asc(sk_X509_value(read_certificates(file).get(), 0), address.c_str(), 0) == 1;
}

std::string newest_authority(const std::filesystem::path& authorities,
                             const std::filesystem::path& certificate) {
  const Chain all = read_certificates(authorities);
  X509* newest = sk_X509_value(all.get(), 0);
  if (sk_X509_num(all.get()) > 1 &&
      X509_check_issued(newest, sk_X509_value(read_certificates(certificate).get(), 0)) != X509_V_OK) {
    throw std::runtime_error(certificate.string() +
                             " is from a replaced authority: --renew it, and copy it to every host, first");
  }
  return pem_of(newest);
}

}  // namespace fabric::security
