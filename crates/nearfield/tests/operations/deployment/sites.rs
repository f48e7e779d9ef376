//! Sites in the hosts file.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use nearfield_testkit::local::harness::{OCR_FUNCTION, build_ocr_params, wait_until};

use super::{CONFIG, Service, list_files, run_command};
use crate::TIMEOUT;

/// Starts the units whose paths contain `pattern`.
fn start_services(directory: &Path, pattern: &str) -> Result<Vec<Service>> {
    let files = list_files(&directory.join("nearfield-cluster/hosts")).into_iter();
    files
        .filter(|path| path.extension() == Some("service".as_ref()))
        .filter(|path| path.to_string_lossy().contains(pattern))
        .map(|unit| Service::start(&unit))
        .collect()
}

#[test]
fn a_running_cluster_gains_a_site_without_a_failed_call_and_keeps_its_results() -> Result<()> {
    let temporary = tempfile::tempdir()?;
    let directory = temporary.path();
    let run = |arguments: &[&str]| run_command(directory, arguments);
    // The ports are fixed, so each run uses its own loopback addresses.
    let subnet = format!(
        "127.{}.{}",
        rand::random_range(128..255),
        rand::random::<u8>()
    );
    let hosts = format!("{subnet}.1 quay\n{subnet}.2 quay\n{subnet}.3 quay\n");
    fs::write(directory.join("hosts"), &hosts)?;
    run(&["init", "hosts"])?;
    let config_path = directory.join("nearfield-cluster/cluster.toml");
    let data_directory = directory.join("data").to_string_lossy().into_owned();
    let config_text =
        fs::read_to_string(&config_path)?.replace("/var/lib/nearfield", &data_directory);
    fs::write(&config_path, config_text)?;
    run(&["init", "hosts"])?;
    // `init` replaces the bundles, so the nodes run from a copy, as after `install.sh`.
    let installed = directory.join("installed");
    let install_bundles = || {
        for source in list_files(&directory.join("nearfield-cluster/hosts")) {
            let destination = installed.join(source.strip_prefix(directory)?);
            fs::create_dir_all(destination.with_file_name(""))?;
            let partial = destination.with_extension("partial");
            fs::copy(source, &partial)?;
            fs::rename(partial, destination)?;
        }
        anyhow::Ok(())
    };
    install_bundles()?;
    let _services = start_services(&installed, "")?;
    wait_until("bootstrap succeeds", TIMEOUT, || {
        run(&["bootstrap", CONFIG]).map(|_| true)
    })?;
    run(&["status", CONFIG, "--wait=1m"])?;
    let issued = run(&["credentials", "issue", CONFIG, "--prefix=/port", "stolen"])?;
    fs::write(directory.join("token"), issued.split_once(',').unwrap().1)?;
    run(&["credentials", "revoke", CONFIG, "stolen"])?;

    let call = |site: &str, index: u64, options: &[&str]| {
        let params = build_ocr_params(index, 4).to_string();
        let arguments = [
            "call",
            CONFIG,
            "--site",
            site,
            OCR_FUNCTION,
            "--params",
            &params,
        ];
        run(&[&arguments, options].concat())
    };
    let add_site = || {
        let new_hosts =
            format!("{subnet}.3 east/quay\n{subnet}.4 east/quay\n{subnet}.5 east/quay\n");
        fs::write(directory.join("hosts"), new_hosts + &hosts)?;
        let output = run(&["init", "hosts"])?;
        assert!(
            output.contains("--site east") && !output.contains("Dropped"),
            "{output}"
        );
        install_bundles()?;
        let services = start_services(&installed, "-east-")?;
        wait_until("bootstrap succeeds", TIMEOUT, || {
            run(&["bootstrap", CONFIG, "--site=east"]).map(|_| true)
        })?;
        run(&["status", CONFIG, "--wait=1m"])?;
        anyhow::Ok(services)
    };
    let mut results = vec![call("main", 0, &[])?];
    let is_added = AtomicBool::new(false);
    let _new_services = std::thread::scope(|scope| {
        let caller = scope.spawn(|| {
            while !is_added.load(Ordering::Relaxed) {
                results.push(call("main", results.len() as u64, &[])?);
            }
            anyhow::Ok(())
        });
        let services = scope.spawn(add_site).join();
        is_added.store(true, Ordering::Relaxed);
        caller.join().unwrap().and(services.unwrap())
    })?;

    // A stand-in's result has a random execution ID.
    for (index, result) in (0..).zip(&results) {
        assert_eq!(call("east", index, &[])?, *result);
    }
    let error = call("east", 0, &["--token-file=token"]).unwrap_err();
    assert!(error.to_string().contains("revoked"), "{error}");
    Ok(())
}

#[test]
fn init_refuses_to_move_the_home_of_an_installed_function() -> Result<()> {
    let directory = tempfile::tempdir()?;
    fs::write(
        directory.path().join("hosts"),
        "a west/quay\nb west/quay\na east/quay\nb east/quay\n",
    )?;
    let init_with_keys = |keys: &str| {
        let table =
            "[[function]]\nname = '/f'\nkind = 'worker'\ncommand = ['true']\ndirectory = '/opt'\n";
        fs::write(
            directory.path().join("functions.toml"),
            [table, keys].concat(),
        )?;
        run_command(
            directory.path(),
            &["init", "hosts", "--functions=functions.toml"],
        )
    };
    init_with_keys("")?;
    let error = init_with_keys("home = 'east'").unwrap_err();
    assert!(
        error.to_string().contains("the home of /f is site west"),
        "{error}"
    );
    init_with_keys("home = 'west'")?;
    Ok(())
}
