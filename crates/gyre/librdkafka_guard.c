// librdkafka 2.16 looks up a null topic name, and crashes, if a fetch response has a leader hint and
// a zero topic id. Tansu 0.6 sends that for a deleted topic. build.rs redirects the look-up here,
// where a null name finds nothing. Delete this file and build.rs once the test
// `deleting_the_topic_on_tansu_is_an_error_and_not_a_crash` passes without them.

#include <stddef.h>

void *rd_kafka_metadata_cache_find(void *client, const char *topic, int valid);

void *gyre_find_cached_metadata(void *client, const char *topic, int valid) {
    return topic ? rd_kafka_metadata_cache_find(client, topic, valid) : NULL;
}
