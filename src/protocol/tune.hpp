#pragma once
#include <cstdlib>
#include <cstdio>
#include <map>
#include <string>
#define O(name, f) ([] { static const double v = getenv(#name) ? atof(getenv(#name)) : (f); return v; }())
struct Stats { std::map<std::string, std::pair<double,double>> m; double now=0, n=400, cs=5;
 ~Stats(){ if(m.empty())return; for(auto&[k,v]:m) { fprintf(stderr,"%s=%.3g",k.c_str(),v.first/((now-300)/cs)); if(v.second>0) fprintf(stderr,"/%.0f",v.second/n/((now-300)/60)); fputs(" ",stderr);} fputs("\n",stderr);} };
inline Stats g_stats;
inline void STAT(const char* k,double b=0,double c=1){ if(O(st,0)>0&&g_stats.now>=300){auto&v=g_stats.m[k];v.first+=c;v.second+=b;} }
#define TRACE(...) do{ if(g_stats.now>=O(tr,1e9)&&g_stats.now<O(tr,1e9)+O(trn,5)) fprintf(stderr,__VA_ARGS__);}while(0)
