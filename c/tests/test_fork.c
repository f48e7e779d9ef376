/* A forked child cannot use its parent's client, but can create its own. This test is built without
 * the sanitizer, whose allocator can deadlock in the child of a process with threads. */
#include <nearfield.h>

#include <assert.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

/* Returns the error code, or 0. */
static int call_echo(nearfield_client *client) {
    nearfield_request request = {.function = "/test/echo", .params = "{}"};
    nearfield_reply *reply;
    nearfield_error *error = nearfield_call(client, &request, &reply);
    int code = error ? (int)error->code : 0;
    nearfield_error_free(error);
    nearfield_reply_free(reply);
    return code;
}

static nearfield_client *create_client(void) {
    nearfield_client *client;
    assert(!nearfield_client_from_data_directory(getenv("TEST_DATA_DIRECTORY"), &client));
    return client;
}

int main(void) {
    nearfield_client *client = create_client();
    assert(call_echo(client) == 0);
    pid_t child = fork();
    if (child == 0) {
        assert(call_echo(client) == NEARFIELD_ERROR_CLOSED);
        nearfield_client_free(client);
        client = create_client();
    } else {
        int status;
        assert(waitpid(child, &status, 0) == child && status == 0);
    }
    assert(call_echo(client) == 0);
    nearfield_client_free(client);
    return 0;
}
