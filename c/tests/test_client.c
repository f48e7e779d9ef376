/* Runs under with-cluster.sh. */
#include <nearfield.h>

#include <pthread.h>
#include <semaphore.h>
#include <setjmp.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include <cmocka.h>

enum { THREAD_COUNT = 8, REQUEST_COUNT = 200, TEXT_SIZE = 4096 };

static nearfield_client *client;

static void assert_success(nearfield_error *error) {
    assert_string_equal(error ? error->message : "", "");
}

/* Frees error. */
static void assert_error(nearfield_error *error, nearfield_error_code code, const char *text) {
    const char *message = error ? error->message : "no error";
    assert_string_equal(strstr(message, text) ? text : message, text);
    assert_int_equal(error ? error->code : 0, code);
    nearfield_error_free(error);
}

static void assert_invalid(nearfield_error *error, const char *text) {
    assert_error(error, NEARFIELD_ERROR_INVALID_ARGUMENT, text);
}

static nearfield_client *create_client(void) {
    nearfield_client *new_client;
    assert_success(
        nearfield_client_from_data_directory(getenv("TEST_DATA_DIRECTORY"), &new_client));
    return new_client;
}

static void format_credential_path(char *path, const char *name) {
    snprintf(path, TEXT_SIZE, "%s/credentials/%s", getenv("TEST_DATA_DIRECTORY"), name);
}

static void read_token(char *token, const char *name) {
    format_credential_path(token, name);
    FILE *file = fopen(token, "r");
    assert_non_null(file);
    assert_non_null(fgets(token, TEXT_SIZE, file));
    fclose(file);
}

static nearfield_client *create_client_with_token(const char *token) {
    char ca_file[TEXT_SIZE];
    format_credential_path(ca_file, "authority.pem");
    nearfield_client_options options = {
        .edges = getenv("TEST_EDGES"), .ca_file = ca_file, .token = token};
    nearfield_client *new_client;
    assert_success(nearfield_client_new(&options, &new_client));
    return new_client;
}

/* What the callbacks of one request have received. */
typedef struct {
    nearfield_client *client;
    nearfield_reply *reply;
    nearfield_error *error;
    int reply_count;
    float fraction;
    pthread_t progress_thread;
    sem_t completion;
} outcome;

static void record_progress(void *context, float fraction) {
    outcome *received = context;
    received->fraction = fraction;
    received->progress_thread = pthread_self();
}

static void record_reply(void *context, nearfield_reply *reply, nearfield_error *error) {
    outcome *received = context;
    received->reply = reply;
    received->error = error;
    received->reply_count++;
    sem_post(&received->completion);
}

static uint64_t start_call(nearfield_client *caller, nearfield_request request,
                           nearfield_reply_callback on_reply, outcome *received) {
    *received = (outcome){.client = caller};
    sem_init(&received->completion, 0, 0);
    request.context = received;
    uint64_t request_id;
    assert_success(nearfield_start(caller, NEARFIELD_METHOD_CALL, &request, on_reply, &request_id));
    return request_id;
}

static void test_result_has_every_field(void **state) {
    nearfield_request request = {.function = "/test/echo", .params = "{\"b\": 1.0, \"a\": 2}"};
    nearfield_reply *first, *second;
    assert_success(nearfield_call(client, &request, &first));
    assert_int_equal(first->state, NEARFIELD_STATE_FINISHED);
    assert_string_equal(first->content, "{\"a\":2,\"b\":1}\n");
    assert_int_equal(first->content_size, strlen(first->content));
    assert_string_equal(first->function, "/test/echo");
    assert_string_equal(first->version, "1");
    assert_string_equal(first->params_sha256,
                        "b9b2201386523b17e7dacdbf0f469ffebd37a32b4cbb8761d486ba70c2f75ad4");
    assert_string_equal(first->source, "run");
    assert_non_null(strstr(first->node, "compute-"));
    assert_true(first->stage_times.run_us > 0 && first->stage_times.store_us > 0);

    const char cbor[] = "\xa2\x61\x61\x02\x61\x62\x01";
    nearfield_buffer *canonical;
    assert_success(nearfield_canonicalize(request.params, 0, &canonical));
    assert_int_equal(canonical->size, strlen(cbor));
    assert_memory_equal(canonical->content, cbor, canonical->size);

    request.params = canonical->content;
    request.params_size = canonical->size;
    request.version = "1";
    request.priority = NEARFIELD_PRIORITY_LOW;
    request.traceparent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
    assert_success(nearfield_call(client, &request, &second));
    assert_string_equal(second->content, first->content);
    assert_string_not_equal(second->source, "run");
    nearfield_buffer_free(canonical);
    nearfield_reply_free(first);
    nearfield_reply_free(second);
}

static nearfield_reply *read_blob(nearfield_blob *blob, int nonce, bool omit_content) {
    char params[TEXT_SIZE];
    snprintf(params, sizeof params, "{\"image\": \"%s\", \"nonce\": %d}", blob->sha256, nonce);
    nearfield_request request = {.function = "/test/read-blob",
                                 .params = params,
                                 .blobs = &blob,
                                 .blob_count = 1,
                                 .omit_content = omit_content,
                                 .upload_on_demand = nonce % 2 == 1};
    nearfield_reply *reply;
    assert_success(nearfield_call(client, &request, &reply));
    nearfield_blob_free(blob);
    return reply;
}

static void test_blobs_reach_the_function(void **state) {
    static char image[3000000];
    for (size_t index = 0; index < sizeof image; index++) {
        image[index] = (char)(index % 127);
    }
    const size_t sizes[] = {0, 1, 65536, sizeof image};
    for (int index = 0; index < 4; index++) {
        nearfield_blob *blob;
        assert_success(nearfield_blob_new(index ? image : NULL, sizes[index], &blob));
        assert_int_equal(blob->size, sizes[index]);
        assert_null(blob->reference);
        nearfield_reply *reply = read_blob(blob, index, false);
        assert_int_equal(reply->content_size, sizes[index]);
        assert_memory_equal(reply->content, image, sizes[index]);
        nearfield_reply_free(reply);
    }
}

static void post_semaphore(void *semaphore) {
    sem_post(semaphore);
}

static void test_wrapped_content_is_released_exactly_once(void **state) {
    static const char image[1 << 20] = "wrapped";
    nearfield_blob *blob;
    sem_t releases;
    sem_init(&releases, 0, 0);
    assert_success(nearfield_blob_wrap(image, sizeof image, post_semaphore, &releases, &blob));
    assert_int_equal(sem_trywait(&releases), -1);
    nearfield_reply *reply = read_blob(blob, 0, false);
    assert_string_equal(reply->content, "wrapped");
    nearfield_reply_free(reply);
    sem_wait(&releases);

    assert_invalid(nearfield_blob_wrap(image, 1, NULL, NULL, &blob), "release is NULL");
    assert_invalid(nearfield_blob_wrap(NULL, 1, post_semaphore, &releases, &blob), "content is");
    assert_invalid(nearfield_blob_wrap(image, 1, post_semaphore, &releases, NULL), "blob is NULL");
    int release_count;
    sem_getvalue(&releases, &release_count);
    assert_int_equal(release_count, 2);
}

static void test_references_supply_saved_results(void **state) {
    nearfield_request request = {.function = "/test/echo", .params = "{\"stage\":1}"};
    nearfield_reply *replies[4];
    nearfield_blob *blob;
    assert_success(nearfield_call(client, &request, &replies[0]));
    assert_success(nearfield_blob_from_reply(replies[0], &blob));
    assert_string_equal(blob->function, "/test/echo");
    assert_string_equal(blob->version, "1");
    assert_int_equal(blob->size, replies[0]->content_size);
    replies[1] = read_blob(blob, 0, true);
    assert_success(nearfield_blob_from_reply(replies[1], &blob));
    assert_string_equal(blob->reference, replies[1]->content);
    replies[2] = read_blob(blob, 1, true);
    assert_success(nearfield_blob_from_reference(replies[2]->content, &blob));
    replies[3] = read_blob(blob, 2, false);
    assert_string_equal(replies[3]->content, replies[0]->content);
    for (int index = 0; index < 4; index++) {
        nearfield_reply_free(replies[index]);
    }
}

static void test_failures_have_the_codes_of_the_network(void **state) {
    nearfield_reply *reply;
    nearfield_request request = {.function = "/test/fail", .params = "{}"};
    nearfield_error *error = nearfield_call(client, &request, &reply);
    assert_null(reply);
    assert_string_equal(error->code_name, "function-error");
    assert_non_null(strstr(error->node, "compute-"));
    assert_false(error->retryable);
    assert_error(error, NEARFIELD_ERROR_FUNCTION_ERROR, "unreadable label");

    request.version = "2";
    assert_error(nearfield_call(client, &request, &reply), NEARFIELD_ERROR_UNKNOWN_FUNCTION, "");
    request = (nearfield_request){.function = "/test/echo", .params = "{\"a\":1,\"a\":2}"};
    assert_error(nearfield_call(client, &request, &reply), NEARFIELD_ERROR_INVALID_PARAMS, "dupl");
    request.params = "{\"never\":\"called\"}";
    assert_error(nearfield_lookup(client, &request, &reply), NEARFIELD_ERROR_NOT_FOUND, "");
    request.priority = NEARFIELD_PRIORITY_HIGH;
    assert_error(nearfield_call(client, &request, &reply), NEARFIELD_ERROR_FORBIDDEN, "");

    nearfield_client *refused_client = create_client_with_token("invalid");
    error = nearfield_call(refused_client, &request, &reply);
    nearfield_client_free(refused_client);
    assert_error(error, NEARFIELD_ERROR_UNAUTHENTICATED, "");
}

static void test_retry_after_the_deadline_gets_progress_in_the_calling_thread(void **state) {
    outcome received = {0};
    nearfield_request request = {.function = "/test/sleep", .params = "{}", .deadline_ms = 300};
    nearfield_reply *reply;
    nearfield_error *error = nearfield_call(client, &request, &reply);
    assert_true(error->retryable);
    assert_error(error, NEARFIELD_ERROR_DEADLINE_EXCEEDED, "");
    request.deadline_ms = 0;
    request.on_progress = record_progress;
    request.context = &received;
    assert_success(nearfield_call(client, &request, &reply));
    assert_float_equal(received.fraction, 0.5, 0);
    assert_true(pthread_equal(received.progress_thread, pthread_self()));
    nearfield_reply_free(reply);
}

static void test_submitted_job_is_looked_up_and_cancelled(void **state) {
    nearfield_client *privileged_client = create_client();
    nearfield_request request = {.function = "/test/hang", .params = "{}"};
    nearfield_reply *reply;
    nearfield_blob *blob;
    assert_success(nearfield_submit(client, &request, &reply));
    while (reply->state == NEARFIELD_STATE_QUEUED) {
        nearfield_reply_free(reply);
        assert_success(nearfield_lookup(client, &request, &reply));
    }
    assert_int_equal(reply->state, NEARFIELD_STATE_RUNNING);
    assert_float_equal(reply->fraction, -1, 0);
    assert_string_equal(reply->version, "1");
    assert_null(reply->content);
    assert_invalid(nearfield_blob_from_reply(reply, &blob), "has no result");
    nearfield_reply_free(reply);
    assert_error(nearfield_cancel(client, &request), NEARFIELD_ERROR_FORBIDDEN, "");
    assert_success(nearfield_cancel(privileged_client, &request));
    nearfield_client_free(privileged_client);
}

static void *call_from_thread(void *context) {
    outcome *received = context;
    nearfield_request request = {.function = "/test/sleep", .params = "{\"threads\":true}"};
    received->error = nearfield_call(client, &request, &received->reply);
    return NULL;
}

static void test_identical_calls_from_many_threads_run_once(void **state) {
    pthread_t threads[THREAD_COUNT];
    outcome outcomes[THREAD_COUNT];
    int run_count = 0;
    for (int index = 0; index < THREAD_COUNT; index++) {
        pthread_create(&threads[index], NULL, call_from_thread, &outcomes[index]);
    }
    for (int index = 0; index < THREAD_COUNT; index++) {
        pthread_join(threads[index], NULL);
        assert_success(outcomes[index].error);
        run_count += strcmp(outcomes[index].reply->source, "run") == 0;
        nearfield_reply_free(outcomes[index].reply);
    }
    assert_int_equal(run_count, 1);
}

static void test_free_waits_for_exactly_one_reply_to_each_request(void **state) {
    static outcome outcomes[REQUEST_COUNT];
    char params[TEXT_SIZE];
    nearfield_client *own_client = create_client();
    for (int index = 0; index < REQUEST_COUNT; index++) {
        snprintf(params, sizeof params, "{\"index\":%d}", index % 4);
        nearfield_request request = {
            .function = "/test/sleep", .params = params, .on_progress = record_progress};
        uint64_t request_id = start_call(own_client, request, record_reply, &outcomes[index]);
        if (index % 5 == 0) {
            assert_success(nearfield_abandon(own_client, request_id));
            assert_success(nearfield_abandon(own_client, request_id));
        }
    }
    nearfield_client_free(own_client);
    for (int index = 0; index < REQUEST_COUNT; index++) {
        outcome *received = &outcomes[index];
        assert_int_equal(received->reply_count, 1);
        if (index % 5 == 0) {
            assert_error(received->error, NEARFIELD_ERROR_ABANDONED, "nearfield_abandon");
        } else {
            assert_success(received->error);
            snprintf(params, sizeof params, "{\"index\":%d}\n", index % 4);
            assert_string_equal(received->reply->content, params);
            assert_float_equal(received->fraction, 0.5, 0);
            assert_false(pthread_equal(received->progress_thread, pthread_self()));
        }
        nearfield_reply_free(received->reply);
        /* A pointer that stays reachable would hide a leak. */
        *received = (outcome){0};
    }
}

static void call_again(void *context, nearfield_reply *reply, nearfield_error *error) {
    nearfield_reply_free(reply);
    nearfield_error_free(error);
    nearfield_request request = {.function = "/test/echo", .params = "{\"nested\":true}"};
    error = nearfield_call(((outcome *)context)->client, &request, &reply);
    record_reply(context, reply, error);
}

static void call_again_and_free(void *context, nearfield_reply *reply, nearfield_error *error) {
    nearfield_client *own_client = ((outcome *)context)->client;
    call_again(context, reply, error);
    nearfield_client_free(own_client);
}

static void test_callback_may_block_and_free_its_client(void **state) {
    outcome first, second;
    nearfield_client *own_client = create_client();
    nearfield_request request = {.function = "/test/sleep", .params = "{\"callback\":2}"};
    start_call(own_client, request, call_again, &second);
    request.function = "/test/echo";
    start_call(own_client, request, call_again_and_free, &first);
    sem_wait(&first.completion);
    sem_wait(&second.completion);
    assert_success(first.error);
    assert_string_equal(first.reply->content, "{\"nested\":true}\n");
    assert_error(second.error, NEARFIELD_ERROR_CLOSED, "closed");
    nearfield_reply_free(first.reply);
}

static void test_client_reads_the_environment_of_a_function(void **state) {
    char text[TEXT_SIZE];
    nearfield_client *own_client;
    assert_invalid(nearfield_client_from_environment(&own_client), "NEARFIELD_EDGES is not set");
    const char *edges = getenv("TEST_EDGES");
    setenv("NEARFIELD_EDGES", edges ? edges : "", 1);
    format_credential_path(text, "authority.pem");
    setenv("NEARFIELD_CA_FILE", text, 1);
    read_token(text, "call.token");
    setenv("NEARFIELD_TOKEN", text, 1);
    assert_success(nearfield_client_from_environment(&own_client));
    nearfield_request request = {.function = "/test/echo", .params = "{}"};
    nearfield_reply *reply;
    assert_success(nearfield_call(own_client, &request, &reply));
    nearfield_client_free(own_client);
    assert_string_equal(reply->content, "{}\n");
    nearfield_reply_free(reply);
}

static void test_invalid_client_arguments_give_errors(void **state) {
    nearfield_client *output = client;
    nearfield_client_options options = {0};
    assert_invalid(nearfield_client_new(NULL, &output), "options is NULL");
    assert_null(output);
    assert_invalid(nearfield_client_new(&options, NULL), "client is NULL");
    assert_invalid(nearfield_client_new(&options, &output), "edges is NULL");
    options.edges = "";
    assert_invalid(nearfield_client_new(&options, &output), "HOST:PORT");
    options.edges = getenv("TEST_EDGES");
    options.token = "token";
    assert_invalid(nearfield_client_new(&options, &output), "together");
    options.ca_file = "/dev/null";
    assert_invalid(nearfield_client_new(&options, &output), "/dev/null");
    options.ca_file = "/nonexistent";
    assert_error(nearfield_client_new(&options, &output), NEARFIELD_ERROR_SYSTEM, "/nonexistent");
    assert_invalid(nearfield_client_from_data_directory(NULL, &output), "data_directory is NULL");
    assert_error(nearfield_client_from_data_directory("/nonexistent", &output),
                 NEARFIELD_ERROR_SYSTEM, "cluster.json");
    assert_invalid(nearfield_client_from_environment(NULL), "client is NULL");
    nearfield_client_free(NULL);
    nearfield_error_free(NULL);
}

static void test_invalid_requests_give_errors(void **state) {
    nearfield_reply *reply;
    nearfield_blob *null_blob = NULL;
    const char *echo = "/test/echo";
    const struct {
        nearfield_request request;
        const char *message;
    } cases[] = {
        {{.params = "{}"}, "function is NULL"},
        {{.function = "/\xff", .params = "{}"}, "function is not UTF-8"},
        {{.function = echo}, "params is NULL"},
        {{.function = echo, .params_size = 2}, "params is NULL"},
        {{.function = echo, .params = "{}", .params_size = SIZE_MAX}, "address space"},
        {{.function = echo, .params = "{}", .blob_count = 1}, "blobs is NULL"},
        {{.function = echo, .params = "{}", .blobs = &null_blob, .blob_count = 1}, "of blobs"},
        {{.function = echo, .params = "{}", .priority = (nearfield_priority)7}, "priority is 7"},
        {{.function = echo, .params = "{}", .version = "\xff"}, "version is not UTF-8"},
    };
    for (size_t index = 0; index < sizeof cases / sizeof *cases; index++) {
        const nearfield_request *request = &cases[index].request;
        uint64_t request_id = 1;
        assert_invalid(nearfield_call(client, request, &reply), cases[index].message);
        assert_invalid(
            nearfield_start(client, NEARFIELD_METHOD_CALL, request, record_reply, &request_id),
            cases[index].message);
        assert_int_equal(request_id, 0);
    }
    nearfield_request request = {.function = echo, .params = "{}"};
    assert_invalid(nearfield_call(NULL, &request, &reply), "client is NULL");
    assert_invalid(nearfield_submit(client, NULL, &reply), "request is NULL");
    assert_invalid(nearfield_lookup(client, &request, NULL), "reply is NULL");
    assert_invalid(nearfield_cancel(client, NULL), "request is NULL");
    assert_invalid(nearfield_abandon(NULL, 1), "client is NULL");
    assert_invalid(nearfield_start(client, NEARFIELD_METHOD_CALL, &request, NULL, NULL),
                   "on_reply is NULL");
    assert_invalid(nearfield_start(client, (nearfield_method)9, &request, record_reply, NULL),
                   "method is 9");
    request.traceparent = "invalid";
    assert_error(nearfield_call(client, &request, &reply), NEARFIELD_ERROR_INVALID_PARAMS, "trace");
    nearfield_reply_free(NULL);
}

static void test_invalid_blobs_and_params_give_errors(void **state) {
    static char oversized_content[(64 << 20) + 1];
    nearfield_blob *blob;
    nearfield_buffer *buffer;
    nearfield_reply empty_reply = {0};
    assert_invalid(nearfield_blob_new(NULL, 1, &blob), "content is NULL");
    assert_invalid(nearfield_blob_new("", 0, NULL), "blob is NULL");
    assert_error(nearfield_blob_new(oversized_content, sizeof oversized_content, &blob),
                 NEARFIELD_ERROR_TOO_LARGE, "limit");
    assert_invalid(nearfield_blob_from_reply(NULL, &blob), "reply is NULL");
    assert_invalid(nearfield_blob_from_reply(&empty_reply, &blob), "reply->function is NULL");
    assert_invalid(nearfield_blob_from_reference(NULL, &blob), "reference is NULL");
    assert_error(nearfield_blob_from_reference("x", &blob), NEARFIELD_ERROR_INVALID_PARAMS, "");
    assert_invalid(nearfield_canonicalize(NULL, 0, &buffer), "params is NULL");
    assert_invalid(nearfield_canonicalize("{}", 0, NULL), "canonical is NULL");
    assert_error(nearfield_canonicalize("", 0, &buffer), NEARFIELD_ERROR_INVALID_PARAMS, "");
    nearfield_blob_free(NULL);
    nearfield_buffer_free(NULL);
}

int main(void) {
    const struct CMUnitTest tests[] = {
        cmocka_unit_test(test_result_has_every_field),
        cmocka_unit_test(test_blobs_reach_the_function),
        cmocka_unit_test(test_wrapped_content_is_released_exactly_once),
        cmocka_unit_test(test_references_supply_saved_results),
        cmocka_unit_test(test_failures_have_the_codes_of_the_network),
        cmocka_unit_test(test_retry_after_the_deadline_gets_progress_in_the_calling_thread),
        cmocka_unit_test(test_submitted_job_is_looked_up_and_cancelled),
        cmocka_unit_test(test_identical_calls_from_many_threads_run_once),
        cmocka_unit_test(test_free_waits_for_exactly_one_reply_to_each_request),
        cmocka_unit_test(test_callback_may_block_and_free_its_client),
        cmocka_unit_test(test_client_reads_the_environment_of_a_function),
        cmocka_unit_test(test_invalid_client_arguments_give_errors),
        cmocka_unit_test(test_invalid_requests_give_errors),
        cmocka_unit_test(test_invalid_blobs_and_params_give_errors),
    };
    char token[TEXT_SIZE];
    read_token(token, "device.token");
    client = create_client_with_token(token);
    int failure_count = cmocka_run_group_tests(tests, NULL, NULL);
    nearfield_client_free(client);
    client = NULL;
    return failure_count;
}
