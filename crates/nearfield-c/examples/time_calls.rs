//! The Rust caller of `benchmarks/bindings/compare.py`, which describes its input and output.

use std::error::Error;
use std::path::Path;
use std::time::Instant;

use bytes::BytesMut;
use nearfield_client::{Blob, Client, ClientSettings, Request};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let data_directory = std::env::args().nth(1).ok_or("name a data directory")?;
    let settings = ClientSettings::from_data_directory(Path::new(&data_directory))?;
    let client = Client::new(settings.load_config()?)?;
    let mut buffer = bytes::Bytes::new();
    for line in std::io::stdin().lines() {
        let line = line?;
        let (size, tail) = line.split_once(' ').ok_or("expected SIZE TAIL")?;
        // Rust shares the image with the client, so the buffer is reused only once it is free.
        let mut image = buffer.try_into_mut().unwrap_or_else(|_| BytesMut::new());
        image.clear();
        image.resize(size.parse::<usize>()? - tail.len(), 0);
        image.extend_from_slice(tail.as_bytes());
        buffer = image.freeze();

        let start_time = Instant::now();
        let blob = Blob::new(buffer.clone())?;
        let params = format!(r#"{{"image": "{}"}}"#, blob.to_hex_digest());
        let request = Request::new("/test/inspect-blob", params)?.with_blob(blob)?;
        let result = client.call(request).await?;
        let microseconds = start_time.elapsed().as_micros();
        println!("{microseconds} {}", str::from_utf8(&result.content)?);
    }
    Ok(())
}
