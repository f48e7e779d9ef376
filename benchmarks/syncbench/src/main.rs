//! An epoll loop gets a loopback message, syncs 600 bytes of a prewritten log, and replies.
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::SeqCst};
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};
use io_uring::{IoUring, opcode, types};
#[repr(align(4096))] struct Page([u8; 8192]);
fn pin(tid: i32, cpu: i32) { unsafe { let mut s: libc::cpu_set_t = std::mem::zeroed(); libc::CPU_SET(cpu as usize, &mut s); libc::sched_setaffinity(tid, 128, &s); } }
fn usage(who: i32) -> (f64, f64) { unsafe { let mut u: libc::rusage = std::mem::zeroed(); libc::getrusage(who, &mut u);
    ((u.ru_utime.tv_sec + u.ru_stime.tv_sec) as f64 * 1e6 + (u.ru_utime.tv_usec + u.ru_stime.tv_usec) as f64, (u.ru_nvcsw + u.ru_nivcsw) as f64) } }
fn kworkers() -> std::collections::HashMap<String, (f64, f64, bool)> {
    std::fs::read_dir("/proc").unwrap().filter_map(|e| { let p = e.ok()?.path(); let c = std::fs::read_to_string(p.join("comm")).ok()?; if !c.starts_with("kworker") { return None }
        let s = std::fs::read_to_string(p.join("schedstat")).ok()?; let v: Vec<f64> = s.split_whitespace().map(|x| x.parse().unwrap()).collect(); Some((p.display().to_string(), (v[0] / 1e3, v[2], c.contains("dio")))) }).collect() }
fn main() {
    let a: Vec<String> = std::env::args().collect();
    if a[1] == "client" { let mut s = TcpStream::connect(&a[2]).unwrap(); s.set_nodelay(true).unwrap(); let mut l = vec![];
        for i in 0..a[3].parse::<u64>().unwrap() { std::thread::sleep(Duration::from_micros(200 + i * 617 % 1200)); let t = Instant::now(); s.write_all(&[0; 300]).unwrap(); s.read_exact(&mut [0; 100]).unwrap(); l.push(t.elapsed().as_micros()); }
        l.sort(); print!("p50={} p99={} ", l[l.len() / 2], l[l.len() * 99 / 100]); return; }
    let (mode, count) = (a[1].as_str(), a[3].parse::<u64>().unwrap());
    let direct = mode.ends_with("direct");
    let path = format!("{}/syncbench-{}", a[2], std::process::id());
    { let f = std::fs::File::create(&path).unwrap(); for i in 0..1024 { f.write_all_at(&[0; 4096], i * 4096).unwrap(); } f.sync_all().unwrap(); }
    let file = Arc::new(std::fs::File::options().write(true).custom_flags(libc::O_DSYNC | if direct { libc::O_DIRECT } else { 0 }).open(&path).unwrap());
    std::fs::remove_file(&path).unwrap();
    let page: &'static Page = Box::leak(Box::new(Page([7; 8192])));
    let range = move |i: u64| { let o = i * 600 % 4_000_000; if direct { let s = o / 512 * 512; (s, ((o + 600).next_multiple_of(512) - s) as usize) } else { (o, 600) } };
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut child = std::process::Command::new(&a[0]).args(["client", &listener.local_addr().unwrap().to_string(), &a[3]]).spawn().unwrap();
    let mut s = listener.accept().unwrap().0; s.set_nodelay(true).unwrap();
    let (ep, ev) = unsafe { (libc::epoll_create1(0), libc::eventfd(0, 0)) };
    let mut ring = mode.starts_with("uring").then(|| IoUring::new(8).unwrap());
    for (fd, token, flags) in [(s.as_raw_fd(), 0, 0), (ring.as_ref().map_or(ev, |r| r.as_raw_fd()), 1, libc::EPOLLET)] { unsafe { libc::epoll_ctl(ep, 1, fd, &mut libc::epoll_event { events: (libc::EPOLLIN | flags) as u32, u64: token }); } }
    let shared = Arc::new((Mutex::new(None::<u64>), Condvar::new(), AtomicI32::new(0), AtomicBool::new(false)));
    { let (shared, file) = (shared.clone(), file.clone()); std::thread::spawn(move || { shared.2.store(unsafe { libc::gettid() }, SeqCst); loop {
        let i = shared.1.wait_while(shared.0.lock().unwrap(), |v| v.is_none()).unwrap().take().unwrap(); let (o, n) = range(i);
        file.write_all_at(&page.0[..n], o).unwrap(); shared.3.store(true, SeqCst); unsafe { libc::eventfd_write(ev, 1); } } }); }
    std::thread::sleep(Duration::from_millis(20));
    let tid = shared.2.load(SeqCst); let mut last_cpu = -1; let mut moves = 0;
    if mode == "pinned" { let c = unsafe { libc::sched_getcpu() }; pin(0, c); pin(tid, c); }
    let (k0, u0) = (kworkers(), usage(0)); let (mut i, mut done, mut max_submit) = (0, 0, Duration::ZERO);
    while done < count {
        let mut e = libc::epoll_event { events: 0, u64: 0 }; let n = unsafe { libc::epoll_wait(ep, &mut e, 1, 1000) };
        if n == 1 && e.u64 == 0 { s.read_exact(&mut [0; 300]).unwrap(); i += 1; let (o, n) = range(i); let t = Instant::now();
            if let Some(r) = &mut ring { unsafe { r.submission().push(&opcode::Write::new(types::Fd(file.as_raw_fd()), page.0.as_ptr(), n as u32).offset(o).build()).unwrap(); } r.submit().unwrap(); }
            else if mode.starts_with("inline") { file.write_all_at(&page.0[..n], o).unwrap(); shared.3.store(true, SeqCst); }
            else { if mode == "follow" { let c = unsafe { libc::sched_getcpu() }; if c != last_cpu { pin(tid, c); last_cpu = c; moves += 1; } }
                *shared.0.lock().unwrap() = Some(i); shared.1.notify_one(); }
            max_submit = max_submit.max(t.elapsed()); }
        if shared.3.swap(false, SeqCst) || ring.as_mut().is_some_and(|r| r.completion().next().is_some_and(|c| { assert!(c.result() > 0); true })) { s.write_all(&[0; 100]).unwrap(); done += 1; }
    }
    let (u1, k1) = (usage(0), kworkers()); child.wait().unwrap();
    let (mut kc, mut ks) = (0.0, 0.0); for (p, v) in &k1 { if v.2 && mode == "uring-direct" { let b = k0.get(p).copied().unwrap_or_default(); kc += v.0 - b.0; ks += v.1 - b.1; } }
    let n = count as f64; println!("cpu={:.0} switches={:.2} kworker_cpu={:.0} kworker_switches={:.2} moves={:.2} max_submit_us={}", (u1.0 - u0.0) / n, (u1.1 - u0.1) / n, kc / n, ks / n, moves as f64 / n, max_submit.as_micros());
}
