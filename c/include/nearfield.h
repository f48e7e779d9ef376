/* The Nearfield device library for C99 and C++11, or later. Its manual is docs/c.md.
 *
 * Errors
 *   A function that can fail returns NULL on success, and otherwise an error that the caller owns.
 *   It then sets its output to NULL or 0. A NULL argument that is not documented as optional gives
 *   NEARFIELD_ERROR_INVALID_ARGUMENT. The process aborts if memory is exhausted.
 *
 * Ownership
 *   The library copies or retains what it needs of an argument before the function returns, so the
 *   caller may then free it, except the content of nearfield_blob_wrap. Whatever the library
 *   returns or passes to a reply callback belongs to the caller, who releases it once with the
 *   nearfield_*_free function of its type. Those accept NULL. Such an object is read-only, may
 *   outlive its client, and owns what its fields point to. All strings are UTF-8 and end with NUL.
 *
 * Threads
 *   Any number of threads may share a client, a blob, a reply or an error. Connections, deadlines
 *   and failover run on background threads that run no progress or reply callback. The library
 *   installs no signal handler and raises no SIGPIPE. Do not call its functions from a signal
 *   handler, or cancel a thread inside one. A callback must return normally: no C++ exception or
 *   longjmp may leave it. A client does not survive fork; the child creates its own.
 *
 * Compatibility
 *   Structures may grow in a minor release, which changes the shared library's soname. Initialize
 *   them with zeros, which select the defaults.
 */
#ifndef NEARFIELD_H
#define NEARFIELD_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* ---- Errors ---- */

typedef enum nearfield_error_code {
    /* The network's codes, which all clients share. */
    NEARFIELD_ERROR_BUSY = 1,
    NEARFIELD_ERROR_INVALID_PARAMS = 2,
    NEARFIELD_ERROR_UNKNOWN_FUNCTION = 3,
    NEARFIELD_ERROR_TOO_LARGE = 4,
    NEARFIELD_ERROR_FUNCTION_ERROR = 5,
    NEARFIELD_ERROR_MISSING_BLOB = 6,
    NEARFIELD_ERROR_ATTEMPTS_EXHAUSTED = 7,
    NEARFIELD_ERROR_UNAVAILABLE = 8,
    NEARFIELD_ERROR_PROGRESS_TIMEOUT = 9,
    NEARFIELD_ERROR_DEADLINE_EXCEEDED = 10,
    NEARFIELD_ERROR_UNAUTHENTICATED = 11,
    NEARFIELD_ERROR_FORBIDDEN = 12,
    NEARFIELD_ERROR_NOT_FOUND = 13,
    NEARFIELD_ERROR_CANCELLED = 14,
    /* An argument is NULL, out of range or not UTF-8. */
    NEARFIELD_ERROR_INVALID_ARGUMENT = 100,
    /* The operating system refused to read a file or to start a thread. */
    NEARFIELD_ERROR_SYSTEM = 101,
    /* The client is being freed, or belongs to the parent process. */
    NEARFIELD_ERROR_CLOSED = 102,
    /* nearfield_abandon ended the wait. */
    NEARFIELD_ERROR_ABANDONED = 103
} nearfield_error_code;

typedef struct nearfield_error {
    nearfield_error_code code;
    /* The code as text, such as "deadline-exceeded". */
    const char *code_name;
    const char *message;
    /* The node that failed or refused, or NULL if it is unknown. */
    const char *node;
    /* With NEARFIELD_ERROR_BUSY, how long to wait before a retry. */
    uint32_t retry_after_ms;
    /* Whether the same request can succeed later. A retry never repeats work. */
    bool retryable;
} nearfield_error;

void nearfield_error_free(nearfield_error *error);

/* ---- Clients ---- */

/* One device's connection to the network. */
typedef struct nearfield_client nearfield_client;

typedef struct nearfield_client_options {
    /* The HOST:PORT of 1 to 64 edge routers, in order of preference and separated by commas. */
    const char *edges;
    /* Optional: the path of the cluster's CA certificate. With it, the client uses TLS. */
    const char *ca_file;
    /* The device's token. It is required with ca_file, and must be NULL otherwise. */
    const char *token;
    /* The silence after which calls move to the next edge router. 0 selects 200 ms. */
    uint32_t silence_timeout_ms;
} nearfield_client_options;

/* Starts connecting in the background. A wrong address or token fails the first call. */
nearfield_error *nearfield_client_new(const nearfield_client_options *options,
                                      nearfield_client **client);

/* Connects to the local cluster that `nearfield up` started in data_directory. */
nearfield_error *nearfield_client_from_data_directory(const char *data_directory,
                                                      nearfield_client **client);

/* Connects from inside a function, with the call-only credentials that its node provides. */
nearfield_error *nearfield_client_from_environment(nearfield_client **client);

/* Refuses new requests, waits for the reply callbacks of those that nearfield_start has begun, and
 * closes the connection. Called from one of those callbacks, it does not wait, and the remaining
 * ones still run. Only they may use the client once this function has been entered. */
void nearfield_client_free(nearfield_client *client);

/* ---- Replies ---- */

typedef enum nearfield_state {
    NEARFIELD_STATE_FINISHED = 0,
    NEARFIELD_STATE_QUEUED = 1,
    NEARFIELD_STATE_RUNNING = 2,
    NEARFIELD_STATE_CANCELLED = 3
} nearfield_state;

/* The microseconds that an execution spent in each stage. */
typedef struct nearfield_stage_times {
    uint32_t upload_us;
    uint32_t queue_us;
    uint32_t claim_us;
    uint32_t run_us;
    uint32_t store_us;
} nearfield_stage_times;

/* A result, or the state of work that has none. */
typedef struct nearfield_reply {
    nearfield_state state;
    /* The completed fraction of running work, from 0 to 1, or -1 if the function reports none. */
    float fraction;
    const char *function;
    const char *version;
    /* The SHA-256 of the canonical parameters, in hex. */
    const char *params_sha256;
    /* The digest of the parameters in the request's NDN name, which references contain. */
    uint8_t name_digest[32];

    /* The remaining fields are NULL or 0 unless state is NEARFIELD_STATE_FINISHED. */

    /* The function's output, followed by a NUL that content_size does not count. With omit_content,
     * it is the text of the output's reference. */
    const char *content;
    size_t content_size;
    /* "run", "merged", "stored" or "cached". */
    const char *source;
    /* The node that ran the function, read the stored result, or had it cached. */
    const char *node;
    /* The site that computed the result, or NULL unless the function has scope = "site". */
    const char *site;
    /* All zero unless source is "run" or "merged". */
    nearfield_stage_times stage_times;
    /* The request's omit_content. */
    bool omit_content;
} nearfield_reply;

void nearfield_reply_free(nearfield_reply *reply);

/* ---- Blobs and references ---- */

/* An input that the parameters name by its SHA-256: bytes on the device, or a saved result. */
typedef struct nearfield_blob {
    /* The SHA-256 of the content, in hex. */
    const char *sha256;
    size_t size;
    /* For a saved result, the text of its reference, and what produced it. Otherwise NULL. */
    const char *reference;
    const char *function;
    const char *version;
} nearfield_blob;

/* Copies and hashes up to 64 MiB. content may be NULL if size is 0. */
nearfield_error *nearfield_blob_new(const void *content, size_t size, nearfield_blob **blob);

typedef void (*nearfield_release_callback)(void *context);

/* Like nearfield_blob_new, but saves the copy: content must stay valid and unchanged until
 * release(context) runs. That happens exactly once, even if this function fails, when the blob has
 * been freed and no request needs it. It may run in any thread, including a background thread, so
 * it must not block or call the library. */
nearfield_error *nearfield_blob_wrap(const void *content, size_t size,
                                     nearfield_release_callback release, void *context,
                                     nearfield_blob **blob);

/* Names the saved result of a finished reply, which a request then supplies without uploading it.
 * It reads only the fields of reply, which may therefore be the caller's copy. */
nearfield_error *nearfield_blob_from_reply(const nearfield_reply *reply, nearfield_blob **blob);

/* Names a saved result by the text of its reference. */
nearfield_error *nearfield_blob_from_reference(const char *reference, nearfield_blob **blob);

void nearfield_blob_free(nearfield_blob *blob);

/* ---- Requests ---- */

typedef enum nearfield_priority {
    NEARFIELD_PRIORITY_LOW = -1,
    NEARFIELD_PRIORITY_NORMAL = 0,
    /* Needs a token with that right. */
    NEARFIELD_PRIORITY_HIGH = 1
} nearfield_priority;

/* Reports that the execution is advancing. fraction is as in nearfield_reply. */
typedef void (*nearfield_progress_callback)(void *context, float fraction);

/* Only function and params are required. */
typedef struct nearfield_request {
    /* The function's name, such as "/port/read-label". */
    const char *function;
    /* A map in JSON or CBOR. */
    const void *params;
    /* The size of params. 0 means that params is JSON text that ends with NUL. */
    size_t params_size;
    /* The blobs that params names. */
    nearfield_blob *const *blobs;
    size_t blob_count;
    /* The time within which the request gets its one reply. 0 selects 120 s. */
    uint32_t deadline_ms;
    /* The order of service under contention. */
    nearfield_priority priority;
    /* A deployed version, which need not be active. */
    const char *version;
    /* A W3C trace context, for the request log and the function. */
    const char *traceparent;
    /* Keep the work queued after this call has ended without a result. */
    bool detach;
    /* Leave the result in the cluster, and return its reference. */
    bool omit_content;
    /* Upload small blobs only when they are needed, for one more round trip. */
    bool upload_on_demand;
    /* Runs in the calling thread of a blocking function, and otherwise in the callback thread. */
    nearfield_progress_callback on_progress;
    /* The first argument of on_progress and of the reply callback. */
    void *context;
} nearfield_request;

/* ---- Blocking calls ---- */

/* Returns the function's result, with NEARFIELD_STATE_FINISHED. */
nearfield_error *nearfield_call(nearfield_client *client, const nearfield_request *request,
                                nearfield_reply **reply);

/* Starts a job that survives a node's crash. Returns its state once two replicas hold the request
 * and its inputs, or else its result. deadline_ms limits only that wait. */
nearfield_error *nearfield_submit(nearfield_client *client, const nearfield_request *request,
                                  nearfield_reply **reply);

/* Returns the saved result or the state of pending work, and never starts work. Fails with the
 * saved error, or with NEARFIELD_ERROR_NOT_FOUND. */
nearfield_error *nearfield_lookup(nearfield_client *client, const nearfield_request *request,
                                  nearfield_reply **reply);

/* Cancels pending work, whose callers get NEARFIELD_ERROR_CANCELLED. Fails with
 * NEARFIELD_ERROR_NOT_FOUND if none is pending, and with NEARFIELD_ERROR_FORBIDDEN if it is running
 * or has another caller, unless the token has that right. */
nearfield_error *nearfield_cancel(nearfield_client *client, const nearfield_request *request);

/* ---- Calls with callbacks ---- */

typedef enum nearfield_method {
    NEARFIELD_METHOD_CALL = 0,
    NEARFIELD_METHOD_SUBMIT = 1,
    NEARFIELD_METHOD_LOOKUP = 2,
    NEARFIELD_METHOD_CANCEL = 3
} nearfield_method;

/* Exactly one of reply and error is not NULL, and the callback owns it. */
typedef void (*nearfield_reply_callback)(void *context, nearfield_reply *reply,
                                         nearfield_error *error);

/* Sends request without waiting for its reply. If this function fails, no callback runs. Otherwise
 * on_reply runs exactly once, after any on_progress, and possibly before this function returns.
 *
 * Each client has one callback thread. A callback may call any function of the library, but delays
 * the client's other callbacks until it returns. request_id is optional, and receives a nonzero ID
 * for nearfield_abandon. It is written before any callback runs. */
nearfield_error *nearfield_start(nearfield_client *client, nearfield_method method,
                                 const nearfield_request *request,
                                 nearfield_reply_callback on_reply, uint64_t *request_id);

/* Ends the wait for a request, but no execution that has started. Its on_reply still runs exactly
 * once, with NEARFIELD_ERROR_ABANDONED unless the reply came first. An unknown ID is ignored. */
nearfield_error *nearfield_abandon(nearfield_client *client, uint64_t request_id);

/* ---- Canonical parameters ---- */

typedef struct nearfield_buffer {
    const uint8_t *content;
    size_t size;
} nearfield_buffer;

/* Returns the bytes that decide whether two calls merge. params and params_size are as in
 * nearfield_request. */
nearfield_error *nearfield_canonicalize(const void *params, size_t params_size,
                                        nearfield_buffer **canonical);

void nearfield_buffer_free(nearfield_buffer *buffer);

#ifdef __cplusplus
}
#endif

#endif /* NEARFIELD_H */
