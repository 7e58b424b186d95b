#include "merger/slice_store.h"

#include <gmock/gmock.h>

#include <fstream>

#include "merger/record_codec.h"
#include "support/fixture_file.h"
#include "support/fsync_hook.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

const SliceManifest sample_manifest{
    .interval = {1'800'000'000'000'000'000, 1'800'000'000'500'000'000},
    .revision = 2,
    .data = {0x1234, 5000, 77, {900, 800, 30, 20, 40'000, 50'000}},
    .sources = {{"a",
                 SourceState::kComplete,
                 {5, 6},
                 {{{7, 8}, "f.stamps", 128, 9000, 4000, 900, {}, 9000}}},
                {"b", SourceState::kGap, {1, 0}, {}, {"g.00000001.open.stamps"}},
                {"c"}}};
const MergerStatus sample_status{{500'000'000}, 1,    3,    99,   12,
                                 1000,          1020, 4000, true, {{1, {1003, 1004}}}};
const StreamSettings sample_settings{
    {500'000'000}, 1000, {{.name = "a", .lifetime = {5, 6}}}, {{{"a", 2, {5, 6}, {{5, 6}}}}}};

template <typename Record>
void check_fixture(const std::string& name, const Record& expected) {
  const Bytes bytes = read_fixture("merger/fixtures/" + name);
  EXPECT_EQ(decode_stream_record<Record>(bytes, name), expected);
  EXPECT_EQ(decode_stream_record<Record>(encode_stream_record(expected), name), expected);
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    EXPECT_FALSE(decode_stream_record<Record>(ByteView(bytes).first(offset), name));
    Bytes damaged = bytes;
    damaged[offset] ^= 0x21;
    EXPECT_EQ(decode_stream_record<Record>(damaged, name).value_or(expected), expected);
  }
}

TEST(StreamRecordTest, ReadsVersion1AndRejectsDamage) {
  check_fixture("manifest-v1", sample_manifest);
  check_fixture("status-v1", sample_status);
  check_fixture("settings-v1", sample_settings);
  check_fixture("observations-v1", StreamObservations{{{"a", {{{7, 8, 9}}, {5, 6}}}, {"b"}}});
}

MATCHER_P(IsIn, directory, "") { return arg.parent_path() == directory; }

class SliceStoreTest : public testing::Test {
 protected:
  static constexpr std::int64_t kSlice = 5999;

  SliceStoreTest() { EXPECT_TRUE(store_.write_settings(sample_settings)); }

  Result<SliceManifest> store_revision(std::uint64_t revision, std::int64_t slice = kSlice,
                                       std::vector<MergedSource> sources = {},
                                       std::vector<SliceData> lower_layers = {}) {
    TemporaryData data = store_.create_temporary_data().value();
    EXPECT_TRUE(data.append_bytes(std::as_bytes(std::span("events"))));
    const SliceManifest manifest{.revision = revision,
                                 .data = data.get_data(),
                                 .sources = std::move(sources),
                                 .lower_layers = std::move(lower_layers)};
    CURLEW_RETURN_IF_ERROR(store_.store_revision(slice, manifest, {{manifest.data.id, &data}}));
    return manifest;
  }

  [[nodiscard]] std::filesystem::path get_path(const std::string& name) const {
    return directory_.get_path() / name;
  }

  TemporaryDirectory directory_;
  SliceStore store_ = SliceStore::open_directory(directory_.get_path()).value();
};

TEST_F(SliceStoreTest, SyncsTheDataTheManifestAndTheirNamesBeforeTheManifestIsVisible) {
  FsyncHook hook;
  const SliceManifest manifest = store_revision(1).value();
  EXPECT_THAT(hook.paths,
              testing::ElementsAre(get_path(fmt::format(".temporary/{:016x}", manifest.data.id)),
                                   IsIn(get_path(".temporary")), get_path("slices/5"),
                                   get_path("slices"), get_path("slices/5")));
  hook.error_number = EIO;
  EXPECT_FALSE(store_revision(2));
  SliceManifest same_data = manifest;
  same_data.revision = 2;
  EXPECT_FALSE(store_.store_revision(kSlice, same_data, {}));
  EXPECT_EQ(read_stream_record<SliceManifest>(get_path(get_manifest_name(kSlice))).value(),
            manifest);
}

TEST_F(SliceStoreTest, RepeatsARenameThatAPowerLossUndid) {
  const SliceManifest manifest = store_revision(1).value();
  const std::filesystem::path path = get_path(get_manifest_name(kSlice));
  rename(path, path.string() + ".next");
  EXPECT_EQ(store_.read_manifest(kSlice).value(), manifest);
  std::ofstream(path.string() + ".next") << "torn";
  EXPECT_EQ(store_.read_manifest(kSlice).value(), manifest);
}

TEST_F(SliceStoreTest, WritesAnUnpublishedManifestAgainBeforeItBecomesVisible) {
  const SliceManifest manifest = store_revision(1).value();
  const std::filesystem::path path = get_path(get_manifest_name(kSlice));
  // Its pages may be clean although they are not on the disk.
  rename(path, path.string() + ".next");
  create_hard_link(path.string() + ".next", get_path(".unsynced"));
  FsyncHook hook;
  hook.error_number = EIO;
  EXPECT_FALSE(store_.read_manifest(kSlice));
  EXPECT_FALSE(exists(path));
  hook.error_number = 0;
  EXPECT_EQ(store_.read_manifest(kSlice).value(), manifest);
  EXPECT_FALSE(equivalent(path, get_path(".unsynced")));
}

TEST_F(SliceStoreTest, KeepsReplacedDataUntilARevisionIncludesItsEvents) {
  const SliceManifest damaged = store_revision(1, kSlice, sample_manifest.sources).value();
  for (const std::uint64_t revision : {2, 3}) {
    ASSERT_TRUE(store_revision(revision));
    EXPECT_TRUE(exists(get_path(get_data_name(kSlice, damaged.data))));
  }
  const SliceManifest whole = store_revision(4, kSlice, sample_manifest.sources).value();
  EXPECT_THAT(std::vector<std::filesystem::path>(
                  std::filesystem::directory_iterator(get_path("slices/5")), {}),
              testing::UnorderedElementsAre(get_path(get_manifest_name(kSlice)),
                                            get_path(get_data_name(kSlice, whole.data))));
}

TEST_F(SliceStoreTest, KeepsALayerWhileAnyKeptRevisionListsIt) {
  const auto has_file = [this](const SliceManifest& manifest) {
    return exists(get_path(get_data_name(kSlice, manifest.data)));
  };
  const SliceManifest base = store_revision(1).value();
  const SliceManifest layer = store_revision(2, kSlice, {}, {base.data}).value();
  const SliceManifest united =
      store_revision(3, kSlice, sample_manifest.sources, {base.data}).value();
  EXPECT_EQ(store_.read_manifest(kSlice).value(), united);
  EXPECT_TRUE(has_file(base) && !has_file(layer));
  // These two lack the events of `united`.
  ASSERT_TRUE(store_.store_revision(kSlice, base, {}));
  ASSERT_TRUE(store_revision(4));
  EXPECT_TRUE(has_file(base) && has_file(united));
  ASSERT_TRUE(store_revision(5, kSlice, sample_manifest.sources));
  EXPECT_FALSE(has_file(base) || has_file(united));
}

TEST_F(SliceStoreTest, NamesShowWhetherAnyLayerIsMissing) {
  std::vector<SliceData> layers;
  for (const std::uint64_t revision : {1, 2, 3}) {
    layers.push_back(store_revision(revision, kSlice, {}, layers).value().data);
    EXPECT_THAT(list_whole_slices(get_path("slices/5")), testing::ElementsAre(kSlice));
  }
  for (const SliceData& layer : layers) {
    rename(get_path(get_data_name(kSlice, layer)), get_path(".moved"));
    EXPECT_THAT(list_whole_slices(get_path("slices/5")), testing::IsEmpty());
    rename(get_path(".moved"), get_path(get_data_name(kSlice, layer)));
  }
  ASSERT_TRUE(store_revision(4));
  EXPECT_THAT(list_whole_slices(get_path("slices/5")), testing::ElementsAre(kSlice));
}

TEST_F(SliceStoreTest, ManifestWithoutALowerLayerIsDamaged) {
  const SliceManifest base = store_revision(1).value();
  ASSERT_TRUE(store_revision(2, kSlice, {}, {base.data}));
  remove(get_path(get_data_name(kSlice, base.data)));
  EXPECT_EQ(store_.read_manifest(kSlice).error().kind, ErrorKind::kBadInput);
}

TEST_F(SliceStoreTest, RemovesReplacedDataAndExpiredGroups) {
  const SliceManifest replaced = store_revision(1).value();
  const SliceManifest manifest = store_revision(2).value();
  const SliceManifest later = store_revision(1, kSlice + 1).value();
  EXPECT_FALSE(exists(get_path(get_data_name(kSlice, replaced.data))));
  ASSERT_TRUE(store_.remove_expired_slices(kSlice));
  EXPECT_EQ(store_.read_manifest(kSlice).value(), manifest);
  ASSERT_TRUE(store_.remove_expired_slices(kSlice + 1));
  EXPECT_FALSE(exists(get_path("slices/5")));
  EXPECT_EQ(store_.read_manifest(kSlice + 1).value(), later);
}

TEST_F(SliceStoreTest, RefusesASecondMergerAndADirectoryWithOtherFiles) {
  EXPECT_THAT(SliceStore::open_directory(directory_.get_path()).error().message,
              testing::HasSubstr("another merger uses"));
  ASSERT_TRUE(store_revision(1));
  EXPECT_THAT(SliceStore::open_directory(get_path("slices")).error().message,
              testing::HasSubstr("which is not from a merger"));
}

}  // namespace
}  // namespace curlew
