//! The generator of `image-load`, over an edge router's HTTPS interface.

use std::path::PathBuf;

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::Parser;
use image_load::arguments::LoadArguments;
use image_load::generator::{Reply, Transport, run_load};
use image_load::protocol::Params;
use reqwest::{Certificate, Client, header};
use sha2::{Digest, Sha256};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BOUNDARY: &str = "5f2c7d0e9b1a4c63a8e4d7f01b6c3a92";

/// Send open-loop multipart requests to HTTPS addresses, check every result, and print one line of JSON
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    load: LoadArguments,
    /// The cluster's certificate authority
    #[arg(long)]
    ca_file: PathBuf,
    #[arg(long)]
    token_file: PathBuf,
}

struct HttpTransport {
    client: Client,
    /// One for each edge router.
    urls: Vec<String>,
    token: String,
}

impl Transport for HttpTransport {
    type Request = Bytes;

    fn build_request(&self, image_id: String, image: Vec<u8>, blob_bytes: usize) -> Result<Bytes> {
        let blobs = image.chunks(blob_bytes);
        let chunks = Vec::from_iter(blobs.clone().map(|blob| hex::encode(Sha256::digest(blob))));
        let params = serde_json::to_vec(&Params { image_id, chunks })?;
        let mut body = Vec::with_capacity(image.len() + 4096);
        for (name, content) in blobs
            .map(|blob| ("blob", blob))
            .chain([("params", &params[..])])
        {
            let disposition = format!("Content-Disposition: form-data; name=\"{name}\"");
            body.extend_from_slice(format!("--{BOUNDARY}\r\n{disposition}\r\n\r\n").as_bytes());
            body.extend_from_slice(content);
            body.extend_from_slice(b"\r\n");
        }
        body.extend_from_slice(format!("--{BOUNDARY}--\r\n").as_bytes());
        Ok(body.into())
    }

    fn start_call(
        &self,
        device_index: usize,
        body: Bytes,
    ) -> impl Future<Output = Reply> + Send + 'static {
        let request = (self.client.post(&self.urls[device_index % self.urls.len()]))
            .bearer_auth(&self.token)
            .header(
                header::CONTENT_TYPE,
                format!("multipart/form-data; boundary={BOUNDARY}"),
            )
            .body(body);
        async move {
            let response = request.send().await.map_err(|error| error.to_string())?;
            let status = response.status();
            let content = response.bytes().await.map_err(|error| error.to_string())?;
            status
                .is_success()
                .then_some(content)
                .ok_or_else(|| status.to_string())
        }
    }
}

fn main() -> Result<()> {
    let Arguments {
        load,
        ca_file,
        token_file,
    } = Arguments::parse();
    load.validate()?;
    let authority = std::fs::read(ca_file).context("cannot read --ca-file")?;
    let token = std::fs::read_to_string(token_file).context("cannot read --token-file")?;
    let path = format!("/v1/call{}?deadline_ms={}", load.function, load.deadline_ms);
    let transport = HttpTransport {
        client: Client::builder()
            .no_proxy()
            .tls_certs_only([Certificate::from_pem(&authority)?])
            .build()?,
        urls: Vec::from_iter(
            load.edges
                .iter()
                .map(|edge| format!("https://{edge}{path}")),
        ),
        token: token.trim().into(),
    };
    run_load(&load, &load.create_runtime()?, &transport)
}
