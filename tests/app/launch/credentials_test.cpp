#include "host/security/credentials.h"

#include <openssl/pem.h>
#include <sys/stat.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/beast/core/detail/base64.hpp>

#include "host/security/issuing.h"
#include "host/security/pem.h"
#include "tests/app/launch/plant_fixture.h"

namespace fabric {
namespace {

class Credentials : public SmallPlant {
 protected:
  void SetUp() override { ASSERT_EQ(finish(start({"credentials", plant_file, secrets})), 0); }

  void act_as(const std::string& rank) {
    access = {secrets / "authority.pem", security::read_secret(secrets / (rank + ".token"))};
  }

  const fs::path secrets = folder / "secrets";
};

TEST_F(Credentials, AreNeededToListenBeyondLoopback) {
  const std::string text = boost::replace_first_copy(contents(plant_file), R"(name = "hub")",
                                                     R"(name = "hub", address = "192.0.2.1")");
  std::ofstream(plant_file) << "defaults.link.capacity = \"10Gbit/s\"\n" << text;
  for (const Words& command :
       {Words{"up", plant_file, "--dir", dir}, Words{"router", plant_file, "--dir", dir, "--name", "hub"}}) {
    fs::remove(folder / "output");
    EXPECT_EQ(finish(start(command)), 1);
    EXPECT_THAT(output(), HasSubstr("hub would listen on 192.0.2.1, beyond loopback"));
  }
}

TEST_F(Credentials, AreNeitherOverwrittenNorUsedFromAnOpenFolder) {
  const std::string key = contents(secrets / "plant.key");
  EXPECT_EQ(finish(start({"credentials", plant_file, secrets})), 1);
  EXPECT_EQ(contents(secrets / "plant.key"), key);

  fs::permissions(secrets, fs::perms::others_exec, fs::perm_options::add);
  EXPECT_EQ(finish(up({"--credentials", secrets})), 1);
  EXPECT_THAT(output(), HasSubstr("chmod 700"));
}

TEST_F(Credentials, ANewTokenThatIsCopiedFirstDoesNotLockOutTheOldOne) {
  const fs::path master = folder / "master";
  fs::copy(secrets, master);
  const security::Credentials host(secrets);
  const std::string old = host.token(security::Rank::operator_);
  const auto change = [&](Words words, const char* copied) {
    words.insert(words.begin(), {"credentials", plant_file, master});
    ASSERT_EQ(finish(start(words)), 0);
    fs::copy(master / copied, secrets, fs::copy_options::overwrite_existing);
  };
  change({"--replace", "operator"}, "operator.token");
  std::this_thread::sleep_for(1100ms);  // it looks once a second
  EXPECT_TRUE(host.rank_of(old));

  // This host never sees the list in which both are good.
  change({"--revoke"}, "replaced-tokens.txt");
  EXPECT_TRUE(eventually([&] { return !host.rank_of(old); }));
  const std::string leaked = security::read_secret(master / "operator.token");
  EXPECT_TRUE(host.rank_of(leaked));

  change({"--replace", "operator", "--revoke"}, "operator.token");
  EXPECT_TRUE(eventually([&] { return !host.rank_of(leaked); }));
}

TEST_F(Credentials, AStartOnAHalfCopiedFolderKeepsTheOldToken) {
  const fs::path master = folder / "master";
  fs::copy(secrets, master);
  const std::string old = security::read_secret(secrets / "operator.token");
  ASSERT_EQ(finish(start({"credentials", plant_file, master, "--replace", "operator"})), 0);
  ASSERT_TRUE(security::Credentials(master).rank_of(old));
  fs::copy(master / "operator.token", secrets, fs::copy_options::overwrite_existing);
  EXPECT_TRUE(security::Credentials(secrets).rank_of(old));
}

TEST_F(Credentials, AStartOnAHalfCopiedFolderBringsNoRevokedTokenBack) {
  const std::string revoked = security::read_secret(secrets / "operator.token");
  ASSERT_EQ(finish(start({"credentials", plant_file, secrets, "--replace", "operator"})), 0);
  const fs::path master = folder / "master";
  fs::copy(secrets, master);
  ASSERT_EQ(finish(start({"credentials", plant_file, master, "--replace", "operator", "--revoke"})), 0);
  fs::copy(master / "replaced-tokens.txt", secrets, fs::copy_options::overwrite_existing);
  EXPECT_FALSE(security::Credentials(secrets).rank_of(revoked));
  fs::remove(secrets / "replaced-tokens.txt");
  EXPECT_FALSE(security::Credentials(secrets).rank_of(revoked));
}

TEST_F(Credentials, StayTheirOwnersWhenRootChangesThem) {
  constexpr uid_t kService = 4321;
  fs::remove(secrets / "replaced-tokens.txt");
  for (const auto& file : fs::directory_iterator(secrets)) {
    if (chown(file.path().c_str(), kService, kService) != 0) GTEST_SKIP() << "only root can give files away";
  }
  ASSERT_EQ(
      finish(start({"credentials", plant_file, secrets, "--replace", "operator", "--renew", "--revoke"})), 0);
  for (const auto& file : fs::directory_iterator(secrets)) {
    struct stat status {};
    stat(file.path().c_str(), &status);
    EXPECT_EQ(std::pair(status.st_uid, status.st_gid), std::pair(kService, kService)) << file;
  }
}

TEST_F(Credentials, TheFolderThatHostsAreGivenHasNoAuthorityKey) {
  const fs::path key = secrets.string() + ".authority.key";
  EXPECT_FALSE(exists(secrets / "authority.key"));
  EXPECT_EQ(status(key).permissions(), fs::perms::owner_read | fs::perms::owner_write);

  rename(key, secrets / "authority.key");  // as 0.6.0 left it
  ASSERT_EQ(finish(start({"credentials", plant_file, secrets / "", "--renew"})), 0);
  EXPECT_FALSE(exists(secrets / "authority.key"));
  EXPECT_TRUE(exists(key));

  remove_all(secrets);
  EXPECT_NE(finish(start({"credentials", plant_file, secrets})), 0);
}

TEST_F(Credentials, TheAuthorityKeyIsPrivateWhateverModeItsFileHad) {
  const fs::path key = security::authority_key_of(secrets);
  permissions(key, fs::perms{0644});
  rename(key, secrets / "authority.key");
  ASSERT_EQ(finish(start({"credentials", plant_file, secrets, "--renew"})), 0);
  EXPECT_EQ(status(key).permissions(), fs::perms{0600});

  permissions(key, fs::perms{0644});
  ASSERT_EQ(finish(start({"credentials", plant_file, secrets, "--replace", "authority"})), 0);
  EXPECT_EQ(status(key).permissions(), fs::perms{0600});
}

TEST_F(Credentials, ATokenIsRevokedThoughTheAuthorityKeyCannotBeMoved) {
  const std::string leaked = security::read_secret(secrets / "operator.token");
  fs::copy(security::authority_key_of(secrets), secrets / "authority.key");
  ASSERT_EQ(finish(start({"credentials", plant_file, secrets, "--replace", "operator", "--revoke"})), 0);
  EXPECT_FALSE(security::Credentials(secrets).rank_of(leaked));
}

TEST_F(Credentials, AnAuthorityWhoseKeyCannotBeWrittenReplacesNothing) {
  const auto before = file_size(secrets / "authority.pem");
  create_directory(security::authority_key_of(secrets).concat(".new"));
  EXPECT_NE(finish(start({"credentials", plant_file, secrets, "--replace", "authority"})), 0);
  EXPECT_EQ(file_size(secrets / "authority.pem"), before);
}

TEST_F(Credentials, APlantStartsAndPlaysWithACertificateThatHasLapsed) {
  const security::KeyPair authority =
      security::read_key_pair(secrets / "authority.pem", security::authority_key_of(secrets));
  const security::KeyPair own = security::read_key_pair(secrets / "plant.pem", secrets / "plant.key");
  X509_gmtime_adj(X509_getm_notAfter(own.certificate()), -3600);
  X509_sign(own.certificate(), authority.key.get(), EVP_sha256());
  PEM_write_bio_X509(security::own(BIO_new_file((secrets / "plant.pem").c_str(), "w"), BIO_free_all).get(),
                     own.certificate());

  play({"--credentials", secrets});
  act_as("operator");
  EXPECT_EQ(ask("reg1", {"GET", "/metrics"}).status, 0);
  access.within_plant = true;
  EXPECT_TRUE(switches_to("cam2"));
}

TEST_F(Credentials, EachTokenMayDoWhatItsRankAllows) {
  write_plant("allow_faults = true");
  play({"--credentials", secrets});
  const web::Request read{"GET", "/metrics"};
  const web::Request no_faults{"POST", "/debug/faults", "[]"};

  EXPECT_EQ(ask("reg1", read).status, 0) << "the certificate is not trusted without its authority";
  for (const std::string& token : {std::string(), std::string(64, 'a')}) {
    access = {secrets / "authority.pem", token};
    for (const char* name : {"reg1", "hub", "out"}) EXPECT_EQ(ask(name, read).status, 401);
  }
  act_as("viewer");
  EXPECT_EQ(ask("hub", read).status, 200);
  EXPECT_EQ(ask("reg1", take("cam2")).status, 403);
  act_as("operator");
  EXPECT_TRUE(switches_to("cam2"));
  EXPECT_EQ(ask("hub", no_faults).status, 403);
  EXPECT_EQ(ask("reg1", {"GET", "/api/v1/%61dmin/backup"}).status, 403);
  EXPECT_EQ(ask("reg1", {"GET", "/./api/v1/admin/backup"}).status, 403);
  act_as("admin");
  EXPECT_EQ(ask("hub", no_faults).status, 200);

  namespace base64 = boost::beast::detail::base64;
  const std::string login = "anyone:" + std::exchange(access.token, "");
  std::string encoded(base64::encoded_size(login.size()), '\0');
  base64::encode(encoded.data(), login.data(), login.size());
  EXPECT_EQ(ask("hub", {"GET", "/metrics", "", {{"authorization", "Basic " + encoded}}}).status, 200);

  http::BlockingClient plain("http://127.0.0.1:" + std::to_string(base_port));
  EXPECT_FALSE(plain.send(read).response);
}

TEST_F(Credentials, AListedDeviceMayRegisterWithoutATokenAndDoNothingElse) {
  const web::Request registration{"GET", "/x-nmos/registration/v1.3/"};
  access.authority_file = secrets / "authority.pem";
  for (const std::string address : {"127.0.0.2", "127.0.0.1"}) {
    std::ofstream(secrets / "devices.txt") << address << "\r\n";
    boost::process::child& supervisor = play({"--credentials", secrets});
    const int status = ask("reg1", registration).status;
    EXPECT_NE(status, 0);
    EXPECT_EQ(status == 401, address != "127.0.0.1");
    EXPECT_EQ(ask("reg1", {"GET", "/x-nmos/query/v1.3/"}).status, 401);
    EXPECT_EQ(ask("reg1", take("cam2")).status, 401);
    finish(supervisor, SIGTERM);
  }
  std::ofstream(secrets / "devices.txt") << "camera.example";
  EXPECT_EQ(finish(up({"--credentials", secrets})), 1);
  EXPECT_THAT(output(), HasSubstr(R"("camera.example" is not an IPv4 address)"));
}

TEST_F(Credentials, NoSecretReachesThePlantsFolderOrTheTerminal) {
  play({"--credentials", secrets});
  act_as("operator");
  ASSERT_TRUE(switches_to("cam2"));
  std::string written = output();
  for (const auto& entry : fs::recursive_directory_iterator(dir))
    written += entry.is_directory() ? "" : contents(entry);
  ASSERT_THAT(written, HasSubstr("--credentials"));
  for (const char* file : {"link.key", "viewer.token", "operator.token", "admin.token"}) {
    EXPECT_EQ(written.find(security::read_secret(secrets / file)), std::string::npos) << file;
  }
  EXPECT_EQ(written.find("PRIVATE KEY"), std::string::npos);
}

}  // namespace
}  // namespace fabric
