/* Usage: read_label DATA_DIRECTORY FUNCTION < IMAGE
 * Calls FUNCTION on a local cluster with IMAGE as the blob "image", and prints the result. */
#include <nearfield.h>
#include <stdio.h>

static nearfield_error *read_label(nearfield_client *client, const char *function, const void *png,
                                   size_t png_size, nearfield_reply **reply) {
    nearfield_blob *image;
    nearfield_error *error = nearfield_blob_new(png, png_size, &image);
    if (error) {
        return error;
    }
    char params[100];
    snprintf(params, sizeof params, "{\"image\": \"%s\"}", image->sha256);
    nearfield_request request = {
        .function = function, .params = params, .blobs = &image, .blob_count = 1};
    error = nearfield_call(client, &request, reply);
    nearfield_blob_free(image);
    return error;
}

int main(int argument_count, char **arguments) {
    static char png[16 << 20];
    size_t png_size = argument_count == 3 ? fread(png, 1, sizeof png, stdin) : 0;
    if (!feof(stdin)) {
        fputs("usage: read_label DATA_DIRECTORY FUNCTION < IMAGE (under 16 MiB)\n", stderr);
        return 2;
    }
    nearfield_client *client;
    nearfield_reply *reply;
    nearfield_error *error = nearfield_client_from_data_directory(arguments[1], &client);
    if (!error) {
        error = read_label(client, arguments[2], png, png_size, &reply);
    }
    nearfield_client_free(client);
    if (error) {
        fprintf(stderr, "%s: %s\n", error->code_name, error->message);
        nearfield_error_free(error);
        return 1;
    }
    fwrite(reply->content, 1, reply->content_size, stdout);
    nearfield_reply_free(reply);
    return 0;
}
