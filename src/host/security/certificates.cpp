#include "host/security/certificates.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <vector>

#include "host/security/openssl.h"

namespace fabric::security {
namespace {

constexpr int kValidDays = 3653;

struct Identity {
  Owned<EVP_PKEY> key = own(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  Owned<X509> certificate = own(X509_new(), X509_free);
};

using Extensions = std::vector<std::pair<int, std::string>>;

void describe(const Identity& subject, const char* common_name) {
  X509* certificate = subject.certificate.get();
  must(X509_set_version(certificate, X509_VERSION_3));
  const auto serial = own(BN_new(), BN_free);
  must(BN_rand(serial.get(), 120, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY));
  must(BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)));
  must(X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr));  // hosts' dates differ
  must(X509_time_adj_ex(X509_getm_notAfter(certificate), kValidDays, 0, nullptr));
  must(X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                  reinterpret_cast<const unsigned char*>(common_name), -1, -1, 0));
  must(X509_set_pubkey(certificate, subject.key.get()));
}

void sign(const Identity& subject, const Identity& issuer, const Extensions& extensions) {
  X509* certificate = subject.certificate.get();
  must(X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    const auto extension =
        own(X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()), X509_EXTENSION_free);
    must(X509_add_ext(certificate, extension.get(), -1));
  }
  must(X509_sign(certificate, issuer.key.get(), EVP_sha256()));
}

template <class Write>
std::string as_pem(Write write) {
  const auto memory = own(BIO_new(BIO_s_mem()), BIO_free_all);
  must(write(memory.get()));
  char* text = nullptr;
  const std::size_t size = BIO_get_mem_data(memory.get(), &text);
  return {text, size};
}

}  // namespace

std::string local_name(std::string address) {
  std::ranges::replace(address, '.', '-');
  return "fabric-" + address + ".local";
}

Certificates issue_certificates(const std::set<std::string>& addresses) {
  const Identity authority;
  describe(authority, "fabric plant authority");
  sign(authority, authority,
       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
        {NID_key_usage, "critical,keyCertSign"},
        {NID_subject_key_identifier, "hash"}});

  std::string names = "DNS:localhost";
  for (const std::string& address : addresses) names += ",IP:" + address + ",DNS:" + local_name(address);
  const Identity plant;
  describe(plant, "fabric plant");
  sign(plant, authority,
       {{NID_basic_constraints, "critical,CA:FALSE"},
        {NID_key_usage, "critical,digitalSignature"},
        {NID_ext_key_usage, "serverAuth,clientAuth"},
        {NID_authority_key_identifier, "keyid"},
        {NID_subject_alt_name, names}});

  return {as_pem([&](BIO* out) { return PEM_write_bio_X509(out, authority.certificate.get()); }),
          as_pem([&](BIO* out) { return PEM_write_bio_X509(out, plant.certificate.get()); }),
          as_pem([&](BIO* out) {
            return PEM_write_bio_PrivateKey(out, plant.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

bool covers(const std::string& file, const std::string& address) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> text(BIO_new_file(file.c_str(), "r"), BIO_free);
  must(text != nullptr);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr), X509_free);
  must(certificate != nullptr);
  return X509_check_ip_asc(certificate.get(), address.c_str(), 0) == 1;
}

}  // namespace fabric::security
