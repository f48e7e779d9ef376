/* The C library's driver. ../../README.md defines the protocol. */
#include <nearfield.h>

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <time.h>

enum { MAX_COMMAND_SIZE = 1 << 16, MAX_BLOB_COUNT = 256, RANDOM_BYTE_COUNT = 16 };

/* Returns the current command's next field, or NULL. */
static char *read_field(void) {
    return strtok(NULL, " \n");
}

static size_t read_number(void) {
    return strtoul(read_field(), NULL, 10);
}

/* Decodes the field in place, and appends a NUL. */
static char *read_hex(size_t *size) {
    char *field = read_field();
    *size = strlen(field) / 2;
    for (size_t index = 0; index < *size; index++) {
        char digits[] = {field[2 * index], field[2 * index + 1], 0};
        field[index] = (char)strtol(digits, NULL, 16);
    }
    field[*size] = 0;
    return field;
}

static void print_hex(const void *bytes, size_t size) {
    fputs(size ? " " : " -", stdout);
    for (size_t index = 0; index < size; index++) {
        printf("%02x", ((const unsigned char *)bytes)[index]);
    }
}

/* Frees error. */
static void print_error(const char *id, nearfield_error *error) {
    printf("error %s %s %s\n", id, error->code_name, error->retryable ? "true" : "false");
    nearfield_error_free(error);
}

static void print_progress(void *id, float fraction) {
    printf(fraction < 0 ? "progress %s -\n" : "progress %s %g\n", (char *)id, fraction);
}

/* Frees its arguments. */
static void print_reply(void *id, nearfield_reply *reply, nearfield_error *error) {
    static const char *const state_names[] = {"finished", "queued", "running", "cancelled"};
    flockfile(stdout);
    if (error) {
        print_error(id, error);
    } else if (reply->state == NEARFIELD_STATE_FINISHED) {
        printf("result %s", (char *)id);
        print_hex(reply->content, reply->content_size);
        printf(" %s %s %s %s\n", reply->version, reply->params_sha256, reply->source,
               reply->site ? reply->site : "-");
    } else {
        printf("status %s %s\n", (char *)id, state_names[reply->state]);
    }
    funlockfile(stdout);
    nearfield_reply_free(reply);
    free(id);
}

static void canonicalize_params(const char *id) {
    size_t size;
    const char *params = read_hex(&size);
    nearfield_buffer *canonical;
    nearfield_error *error = nearfield_canonicalize(params, size, &canonical);
    if (error) {
        print_error(id, error);
        return;
    }
    flockfile(stdout);
    printf("canonical %s", id);
    print_hex(canonical->content, canonical->size);
    putchar('\n');
    funlockfile(stdout);
    nearfield_buffer_free(canonical);
}

static nearfield_error *read_blob_file(const char *path, nearfield_blob **blob) {
    FILE *file = fopen(path, "rb");
    if (!file) {
        perror(path);
        exit(1);
    }
    fseek(file, 0, SEEK_END);
    size_t size = ftell(file);
    rewind(file);
    char *content = malloc(size + 1);
    size = fread(content, 1, size, file);
    fclose(file);
    return nearfield_blob_wrap(content, size, free, content, blob);
}

static nearfield_method parse_method(const char *name) {
    return strcmp(name, "submit") == 0   ? NEARFIELD_METHOD_SUBMIT
           : strcmp(name, "lookup") == 0 ? NEARFIELD_METHOD_LOOKUP
           : strcmp(name, "cancel") == 0 ? NEARFIELD_METHOD_CANCEL
                                         : NEARFIELD_METHOD_CALL;
}

/* Returns what follows prefix in option, or NULL. */
static const char *strip_prefix(const char *option, const char *prefix) {
    return strncmp(option, prefix, strlen(prefix)) == 0 ? option + strlen(prefix) : NULL;
}

static void start_request(nearfield_client *client, nearfield_method method, const char *id) {
    nearfield_blob *blobs[MAX_BLOB_COUNT];
    nearfield_request request = {.function = read_field(), .blobs = blobs, .context = strdup(id)};
    request.params = read_hex(&request.params_size);
    request.deadline_ms = read_number();
    request.on_progress = method == NEARFIELD_METHOD_CALL ? print_progress : NULL;
    nearfield_error *error = NULL;
    const char *option, *value;
    while (!error && request.blob_count < MAX_BLOB_COUNT && (option = read_field())) {
        if ((value = strip_prefix(option, "blob="))) {
            error = read_blob_file(value, &blobs[request.blob_count++]);
        } else if ((value = strip_prefix(option, "reference="))) {
            error = nearfield_blob_from_reference(value, &blobs[request.blob_count++]);
        } else if ((value = strip_prefix(option, "version="))) {
            request.version = value;
        } else if (strcmp(option, "content=false") == 0) {
            request.omit_content = true;
        }
    }
    if (!error) {
        error = nearfield_start(client, method, &request, print_reply, NULL);
    }
    if (error) {
        print_reply(request.context, NULL, error);
    }
    for (size_t index = 0; index < request.blob_count; index++) {
        nearfield_blob_free(blobs[index]);
    }
}

static long read_clock_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

static nearfield_error *call_with_image(nearfield_client *client, const char *function,
                                        const char *image, size_t size) {
    nearfield_blob *blob;
    nearfield_error *error = nearfield_blob_new(image, size, &blob);
    if (error) {
        return error;
    }
    char params[100];
    snprintf(params, sizeof params, "{\"image\": \"%s\"}", blob->sha256);
    nearfield_request request = {
        .function = function, .params = params, .blobs = &blob, .blob_count = 1};
    nearfield_reply *reply;
    error = nearfield_call(client, &request, &reply);
    nearfield_reply_free(reply);
    nearfield_blob_free(blob);
    return error;
}

static void measure_calls(nearfield_client *client, const char *id) {
    const char *function = read_field();
    size_t size = read_number();
    size_t call_count = read_number();
    char *image = calloc(size + RANDOM_BYTE_COUNT, 1);
    long *times = calloc(call_count + 1, sizeof *times);
    nearfield_error *error = NULL;
    for (size_t index = 0; !error && index < call_count; index++) {
        if (getentropy(image, RANDOM_BYTE_COUNT) != 0) {
            perror("getentropy");
            exit(1);
        }
        long start_time = read_clock_us();
        error = call_with_image(client, function, image, size);
        times[index] = read_clock_us() - start_time;
    }
    flockfile(stdout);
    if (error) {
        print_error(id, error);
    } else {
        printf("times %s", id);
        for (size_t index = 0; index < call_count; index++) {
            printf(" %ld", times[index]);
        }
        putchar('\n');
    }
    funlockfile(stdout);
    free(times);
    free(image);
}

int main(int argument_count, char **arguments) {
    nearfield_client_options options = {.edges = arguments[1]};
    if (argument_count == 4) {
        options.ca_file = arguments[2];
        options.token = arguments[3];
    }
    nearfield_client *client;
    nearfield_error *error = nearfield_client_new(&options, &client);
    if (error) {
        fprintf(stderr, "%s\n", error->message);
        nearfield_error_free(error);
        return 1;
    }
    setlinebuf(stdout);
    static char line[MAX_COMMAND_SIZE + 1];
    while (fgets(line, sizeof line, stdin)) {
        const char *command = strtok(line, " ");
        const char *id = read_field();
        if (strcmp(command, "canonicalize") == 0) {
            canonicalize_params(id);
        } else if (strcmp(command, "measure") == 0) {
            measure_calls(client, id);
        } else {
            start_request(client, parse_method(command), id);
        }
    }
    nearfield_client_free(client);
    return 0;
}
